//go:build linux

// Command tsobench measures a server's CPU time for each Tso message or unary call.
//
//	tsobench serve --listen ADDRESS [--loop]    a server that only counts timestamps
//	tsobench load --pd ADDRESS --pid PID        front-end processes on PD's client
//	tsobench witness --listen ADDRESS [--loop]  a lock witness in the working directory
//	tsobench append --pd ADDRESS --pid PID      serial batches for that witness
//
// compare.sh compares the two transports, and members.sh builds of placement with the PD double.
package main

import (
	"fmt"
	"os"
	"time"

	"github.com/spf13/pflag"

	"github.com/parvane/kvbridge/internal/base/transport"
)

type options struct {
	security              transport.Security
	listen, pd            string
	usesLoop, isUnary     bool
	hasStaticWindow       bool
	pids                  []int
	frontEnds, rate       int
	duration              time.Duration
	startUnixMilliseconds int64
}

func main() {
	var o options
	o.security.AddClientFlags(pflag.CommandLine)
	pflag.StringVar(&o.listen, "listen", "127.0.0.1:0", "serve: address")
	pflag.BoolVar(&o.usesLoop, "loop", false, "serve: put an event loop in front of gRPC-Go")
	pflag.StringVar(&o.pd, "pd", "", "load: address of the server")
	pflag.IntSliceVar(&o.pids, "pid", nil, "load: processes whose total CPU time is reported")
	pflag.BoolVar(&o.isUnary, "unary", false, "load: call GetMinTS in place of Tso")
	pflag.BoolVar(&o.hasStaticWindow, "static", false, "load: fix the flow-control window, so that gRPC-Go sends no PING after each reply")
	pflag.IntVar(&o.frontEnds, "frontends", 2, "load: number of client processes")
	pflag.IntVar(&o.rate, "rate", 20000, "load: timestamps a second, in total; with 0, each front end asks serially")
	pflag.DurationVar(&o.duration, "duration", 3*time.Second, "load: measured time")
	pflag.Int64Var(&o.startUnixMilliseconds, "start", 0, "frontend: start of the measured time")
	pflag.Parse()
	run := map[string]func(options) error{"serve": runServer, "load": runLoad, "frontend": runFrontEnd, "witness": runWitness, "append": runAppends}[pflag.Arg(0)]
	if run == nil {
		fmt.Fprintf(os.Stderr, "usage: tsobench serve|load|witness|append [flags]\n%s", pflag.CommandLine.FlagUsages())
		os.Exit(2)
	}
	if err := run(o); err != nil {
		fmt.Fprintln(os.Stderr, "tsobench:", err)
		os.Exit(1)
	}
}
