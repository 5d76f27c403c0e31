package storage

// GetLeaderVersion returns the version against which the node measures the lag of its log source.
func (n *Node) GetLeaderVersion() int64 { return n.leaderVersion.Load() }
