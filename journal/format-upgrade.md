# Raising the stored format

## Problem

Format 2 keeps recent writes only in commit logs. A node of 4bdd5e7 that ignored them would serve old rows. That release checks the format marker only at its start, so raising the marker does not stop one that is frozen meanwhile.

## Options

| Option | Outcome |
|---|---|
| Raise automatically once all nodes support the format | Not built. The last restart of a rolling upgrade would end the possibility of a downgrade. |
| An explicit command (chosen) | `status` names it until it has run. |
| Ask each member for its version | Not built. It needs all members up, and races with a restart. |
| A format field in the member list | Not built. Old members rewrite that record and drop unknown fields. |
| A separate record with the member's incarnation (chosen) | A downgraded member registers a new incarnation, which invalidates it. |

Adapters do have the field in their own record. An old leader drops it when it drains one, which causes a refusal and never a wrong upgrade.

## Order

One transaction checks the members, raises the marker and makes the lease undecodable. A second raises the topology header, which is what starts the logging. The other order would let an old member lead without being able to read the regions. The adapters are checked before the first transaction as well, so that an ordinary refusal changes nothing.
