// Package upgrade raises a cluster's stored format once all its nodes support it.
//
// An earlier release checks the format marker only at its start. One that is
// frozen or cut off meanwhile is kept out by two records that it cannot decode:
// the placement lease, so that it cannot lead, and the topology header, so that
// it cannot register as an adapter.
//
// # Steps
//
// The cluster serves during all steps. A new step is an idempotent function in the list of steps in
// upgrade.go, before the activation.
//
//   - Exclude older releases: One transaction. After it, no downgrade is possible.
//   - Merge the regions at long bounds: One merge for each split key above 7,807 bytes.
//   - Rewrite long keys: Reads the raw API's rows and the garbage collector's tables, and has the owner of
//     each key above 8,823 bytes rewrite it.
//   - Activate the format: One transaction.
//
// Format 4 only adds stored forms, so data of format 3 skips the middle steps. They need running
// adapters only if they find such a bound or key, or an interrupted large command. TiDB writes no such keys.
//
// # Format 2
//
// A node refuses a prefix with a newer version in "F", or with foreign data. Two more records exclude a node
// that was frozen or cut off during an upgrade: the first bytes of "Rh" and "Please" hold the same version.
// During a migration, "Rh" ends with one more byte, the older format that is still active.
//
// This release serves format 2 until upgrade-format, and writes the long keys in their form of format 3
// meanwhile.
//
// Format 2 differs as follows:
//
//   - Every head is in table "h". Until the migration: This release writes no segment. The migration: None.
//     Afterwards, adapters pack the heads in the background.
//   - A shortened key has 8,855, 8,847, 8,839, 8,831 or 8,823 bytes, depending on the key prefix. Until the
//     migration: Raw commands read all five forms, and a write leaves one. The migration: Moves the records.
//   - A region bound has up to about 99,000 bytes. Until the migration: A long key whose stored form lies in
//     another region takes no new row or record. The migration: Merges the two regions.
//   - "Qo" holds the key prefix before the first identity reset. A binding of format 1 overrules it. Until
//     the migration: If a raw key has two rows, the one in that prefix's form is valid. The migration: Clears
//     it.
//   - "Qu", which is empty, makes 0.4.0 keep the binding's format at 2. Until the migration: 0.3.0 refuses
//     that binding. The migration: Clears it.
//   - "Qa" and a SHA-256 mark an aborted copy that an identity reset accepted. Until the migration: Only
//     0.4.0 reads it. The migration: Clears it.
//   - An adapter's record can have advertised_address. Until the migration: It replaces "address". The
//     migration: None; the record's next write drops it.
//
// # Earlier releases
//
// The first node of this release raises format 1 to 2, and from then on 0.3.0 and 0.2.0 refuse the data at
// their start. Before that, it looks for their nodes: for an adapter's heartbeats during one lease, and for
// an answer from a placement member. If it finds one, it exits with "cannot run beside releases before
// 955d00c", and the old cluster continues. It cannot see a frozen node, and one of 0.3.0 can rejoin until
// upgrade-format.
//
// After the upgrade, a process of an earlier release behaves as follows.
//
//   - Starts: It exits: the data has a newer format.
//   - Was a frozen or cut-off adapter: It has lost its fence and cannot register again. It stays not ready
//     until it is stopped.
//   - Was a frozen or cut-off placement member: It cannot decode the leader's lease, and exits.
package upgrade
