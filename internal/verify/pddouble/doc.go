// Package pddouble is a test double of PD for real TiKV nodes: one member that
// serves pdpb, etcd and a few HTTP endpoints on one port. It shares no code with
// placement, which manages adapters and not Raft replicas.
//
// # Running TiKV
//
// TiKV keeps its defaults, including three replicas, synced Raft logs and in-memory pessimistic locks,
// except:
//
//   - Resource control and log backup are off, and a stopping node evicts no leaders: The PD double lacks
//     these services.
//   - 4,096 open files and no reserved disk space: Several nodes share a machine.
//   - Store heartbeats every 2 s, region heartbeats every 5 s: A quick start, and current request rates.
//   - Log level "warn": Disk space.
//
// On separate machines, start each process yourself. There is no TLS, so use a private network.
//
//	tikv-reference pd --data-dir DIR --listen host0:2379 --insecure
//	tikv-reference node --data-dir DIR --listen host1:20160 --status-listen host1:20180 --pd host0:2379 --insecure   # on three machines
//	curl --fail http://host0:2379/cluster-ready
//
// The PD double is one member with etcd, timestamps, safe points, and the transfer-leader and merge-region
// operators. It adds missing replicas but never moves one, so it uses exactly three nodes.
package pddouble
