//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/format/topology"
	"github.com/parvane/kvbridge/internal/format/witnessproto"
	"github.com/parvane/kvbridge/internal/placement/witness"
	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/memkv"
)

// witnessID is the cluster ID, the boot ID and the only incarnation.
const witnessID = 1

// runWitness serves one witness, whose file is in the working directory.
func runWitness(o options) error {
	ctx, db := context.Background(), memkv.New()
	fenceErr := witnessproto.Transact(ctx, db, func(transaction *kv.Transaction) error {
		transaction.Set(topology.FenceKey(witnessID), topology.FenceValue(witnessID))
		return nil
	})
	file, fileErr := witness.OpenFile(".")
	listener, listenErr := o.security.Listen(o.listen)
	if err := errors.Join(fenceErr, fileErr, listenErr); err != nil {
		return err
	}
	listener.(*transport.Listener).EnableRawIO()
	service, err := witness.Start(ctx, witness.Config{DB: db, ClusterID: witnessID, Name: "a", MemberNames: []string{"a", "b", "c"}, File: file})
	if err != nil {
		return err
	}
	for {
		connection, err := listener.Accept()
		if err != nil {
			return err
		}
		go witnessproto.ServeSocket(ctx, connection, service)
	}
}

// runAppends sends batches of one lock to a new witness, each a millisecond after the previous response.
func runAppends(o options) error {
	connection, err := o.security.DialRaw(context.Background(), o.pd)
	if err != nil {
		return err
	}
	stream, err := witnessproto.OpenSocket(context.Background(), connection)
	before, switchesBefore, beforeErr := readUsage(o.pids)
	var latencies []time.Duration
	for index, start := uint64(1), time.Now(); err == nil && time.Since(start) < o.duration; index++ {
		batch := witnessproto.Batch{Incarnation: witnessID, Floor: index, Entries: []witnessproto.Entry{{Index: index, Data: make([]byte, 150)}}}
		sendTime := time.Now()
		if err = stream.Send(witnessproto.Message{ClusterID: witnessID, BootID: witnessID, Batch: batch}); err == nil {
			_, err = stream.Receive()
		}
		latencies = append(latencies, time.Since(sendTime))
		time.Sleep(time.Millisecond)
	}
	after, switchesAfter, afterErr := readUsage(o.pids)
	if err := errors.Join(err, beforeErr, afterErr); err != nil {
		return err
	}
	slices.Sort(latencies)
	count := float64(len(latencies))
	_, err = fmt.Fprintf(os.Stdout, "cpu_us/batch=%.0f switches/batch=%.1f p50_us=%d\n",
		float64((after-before).Microseconds())/count, float64(switchesAfter-switchesBefore)/count, latencies[len(latencies)/2].Microseconds())
	return err
}
