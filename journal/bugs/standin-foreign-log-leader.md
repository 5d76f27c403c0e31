# Stand-in nodes followed another cluster's log leader

An independent tester (a model) found it. After `log replace`, another cluster took the free address. At the next election all storage nodes followed its leader and exited.

## Cause

Discovery kept polling the replaced address and accepted any leader with a higher term. Its answers named no cluster.

## Fix

Answers carry the cluster ID. A process selects the ID that most of its seeds name, waits on a tie, and ignores other clusters from then on. Keeping the first ID that answers would still have misled a restarted node. Cost: one more round trip at the start, or 1 s if no majority of the seeds answers.

## Tests

`TestClientsIgnoreAnotherClusterAtReplacedAddress`.
