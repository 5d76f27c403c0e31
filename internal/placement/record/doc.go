// Package record stores placement's state as versioned JSON under the store's
// "P" prefix.
//
// # Records
//
// A value is a format byte (1), then JSON. The keys that end in "/" continue with an escaped id, two zero
// bytes and a chunk index (4 bytes); a chunk has up to 8,000 bytes.
//
//   - "Pidentity": The cluster ID.
//   - "Please": The leader's lease, its roster and the timestamp bound. An upgrade raises its format byte.
//   - "Pmembers": The member list.
//   - "Pmember-formats": For each member, its incarnation and the newest format that it reads.
//   - "Pmember-addresses": For each member, the addresses with which its entry of --initial-cluster was last
//     valid.
//   - "Pwitnesses": The cluster ID, and for each member its name, address and the boot id of its witness's
//     latest start.
//   - "Pgc-safe-point", "Pservice-safe-point/", "Pexternal-timestamp": Safe points and the external
//     timestamp. Adapters also read the first.
//   - "Plabel-rule/", "Pplacement-bundle/": Label and placement rules.
//   - "Pschedule-settings", "Prestrictions-revision": Posted schedule settings; a random number that changes
//     with them and with the label rules.
//   - "Pwatermark/" cluster ID, member name: A copy of the sequence number in that member's watermark.json.
//   - "Pinstances": The ID of each member's latest process, for the next roster.
//   - "Pnominations": The followers' requests that the leader resign.
//   - "Pscheduling-pause-end": When paused scheduling resumes.
package record
