package main

import (
	"slices"

	"github.com/spf13/cobra"
)

// helpGroups orders the output of --help. The other commands follow them.
var helpGroups = []struct {
	title        string
	commandNames []string
}{
	{"Run nodes:", []string{"adapter", "placement", "cluster", "demo", "log", "storage"}},
	{"Inspect and operate a cluster:", []string{"status", "locks", "regions", "key-history", "check", "split", "move", "pause-scheduling", "drain", "abort-ingest", "tidb-init-sql"}},
	{"Migrate, restore and upgrade:", []string{"migrate", "backup", "restore", "restore-range", "promote-standby", "save-etcd", "load-etcd", "identity", "upgrade-format"}},
	{"Test and measure:", []string{"load", "merge-reports", "replay", "check-history", "fault-suite", "bench-aggregate"}},
}

func assignHelpGroups(root *cobra.Command) {
	for _, group := range helpGroups {
		root.AddGroup(&cobra.Group{ID: group.title, Title: group.title})
		for _, command := range root.Commands() {
			if slices.Contains(group.commandNames, command.Name()) {
				command.GroupID = group.title
			}
		}
	}
}
