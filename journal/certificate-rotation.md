# Rotating the CA without a restart

## Problem

Our listeners and dialers read the PEM files for each connection. Two libraries open their own connections and read the CA file once: PD's client in the adapter, and etcd's peer transport. Open connections hide this until a peer restarts, possibly weeks later, so the test restarts the peers after the rotation.

## Options

| Connection | Option | Result |
|---|---|---|
| PD's client | Rebuild the client when the file changes | Not built: every timestamp request would need a hand-over |
| PD's client | Configure it as plain text and do the handshake in its dialer | Chosen. The client warns that the members' URLs say `https`, and that message is dropped |
| etcd's peers | Supply a dialer or a `tls.Config` | etcd's server has no hook for either |
| etcd's peers | Skip verification of the server | Gives up mutual TLS |
| etcd's peers | Restart the embedded server when the file changes | Chosen. It is staggered, and [keeps the Raft identity](bugs/etcd-rotation-with-a-member-down.md) |

## What the test found

Only listeners remembered the last valid certificate. A dial between the replacement of the certificate and of its key failed. Both now share one source.

A later run failed once: a member was still joining etcd when the certificate was replaced, etcd read the mismatched pair itself, and the process exited. A start now waits for valid files, and is repeated if they change during it. etcd now also gets [a copy of the last valid pair](bugs/etcd-mismatched-key-pair.md).
