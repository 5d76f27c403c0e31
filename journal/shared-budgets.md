# One client and the shared budgets

**Problem.** Four `BatchCommands` streams that sent gets of a 27 KB row and never read held the whole reply budget: each stream could keep 32 MiB, and the pool has 128 MiB. Other clients' reads failed after 40 s. A frozen front end is enough. The admission budgets, the lock wait queues, the RPC and connection counts and the receive budget had the same flaw.

| Option | Outcome |
|---|---|
| A fixed cap for each stream or connection | Not built. 40 front ends have 160 connections, so a safe cap is too small for one busy client. |
| Identify a client by IP address | Only for the connection count. Several front ends can share a host. |
| A client may hold twice what is free (chosen) | Needs no list of clients, and one more atomic counter. n greedy connections leave 1/(2n+1). |
| Close a stalled connection when its pool is nearly full (chosen too) | A reply's size is unknown until it is built, and gRPC owns it after that, so a share alone does not bound unary replies. |

Ending only the stream does not free a reply that gRPC has queued, so the connection is closed.

**Left as it is.** One request may cross a limit, so a single message of 128 MiB refuses others of its class while it runs. A bulk window serves its queue in order of arrival, so one client's bulk work delays another's. The eight claims on expired locks are bounded by time, not by client.
