# The bulk window on a distant store

**Problem.** A bulk command holds [its window](bulk-work.md) until it is durable, so the rate was 1 MiB for each store commit. On separate machines, with commits of 20 to 80 ms, an import fell to about 8 MB/s on an adapter that also served 500 gets a second, while every machine was 75% idle. Those gets counted as a busy foreground, because four of them were in progress at a time.

| Option | Verdict |
|---|---|
| Release the window when the write is submitted | Not built. The submitted bytes need a second window with the same fault, and without one they queue ahead of the foreground in the store's log. |
| Follow the mean commit latency | Not built. Bulk work raises that mean, and would enlarge its own window. |
| Follow the foreground's queue delays | Not built. A large transaction hurts through the store, seconds after its commands have ended. |
| **Follow the fastest commit of the last one to two minutes** | Chosen. That is the part of a commit that occupies nothing. |

The windows and the threshold of a busy foreground are multiplied by that latency over 2 ms, between 1 and 8. The fastest commit on one machine is below 2 ms, so nothing changes there. A store that stays slow for two minutes because it is overloaded gets the larger window, but no higher rate than at 2 ms.

In virtual time with commits of 10 ms, the window admits ten commands of 512 KiB in place of two. It has not run on separate machines, nor with `netem`, which the test machine's kernel lacks.
