//go:build fdb

// Command fdbload sends FoundationDB, at fixed rates, the requests of a commit
// log that carries about 4,000 freight transactions a second. It prints "loaded"
// after its import, and the latencies at its end. Its argument is the cluster
// file of a disposable cluster. See run.sh and journal/foundationdb-configuration.md.
package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parvane/kvbridge/internal/store/kv"
	"github.com/parvane/kvbridge/internal/store/kv/fdb"
)

const (
	rowCount, rowBytes           = 1_500_000, 280
	recordRate, recordBytes      = 600, 12_000
	checkpointRate, keysPerBatch = 4, 2000
	getRate, rangeRate           = 1200, 1800
	runSeconds, warmUpSeconds    = 32, 10
)

type client struct {
	db kv.DB
	// readVersion is between 0.25 and 0.5 seconds old.
	readVersion atomic.Int64
}

func encodeKey(space byte, index int) []byte {
	return binary.BigEndian.AppendUint64([]byte{space}, uint64(index))
}

// newSet returns a mutation whose value starts with key and compresses about 2:1.
func newSet(key []byte, valueBytes int) kv.Mutation {
	value := append(make([]byte, 0, valueBytes), key...)
	for len(value) < valueBytes/2 {
		value = binary.BigEndian.AppendUint64(value, rand.Uint64())
	}
	return kv.Mutation{Key: key, Value: value[:valueBytes]}
}

func (c *client) commitMutations(mutations ...kv.Mutation) error {
	for {
		_, err := c.db.Commit(context.Background(), &kv.Commit{ReadVersion: kv.Version(c.readVersion.Load()),
			ReadConflicts: []kv.Range{kv.KeyRange([]byte("fence"))}, Mutations: mutations})
		if !kv.IsRetryable(err) {
			return err
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func (c *client) writeRows(getRowIndex func(int) int) error {
	mutations := make([]kv.Mutation, keysPerBatch)
	for index := range mutations {
		mutations[index] = newSet(encodeKey('t', getRowIndex(index)), rowBytes)
	}
	slices.SortFunc(mutations, func(a, b kv.Mutation) int { return bytes.Compare(a.Key, b.Key) })
	return c.commitMutations(mutations...)
}

func (c *client) appendRecord(sequence int) error {
	mutations := []kv.Mutation{newSet(encodeKey('l', sequence), recordBytes)}
	if sequence%recordRate == 0 {
		floor := max(sequence-3*recordRate, 0)
		mutations = append(mutations, kv.Mutation{Type: kv.ClearRange, Key: encodeKey('l', 0), Value: encodeKey('l', floor)})
	}
	return c.commitMutations(mutations...)
}

func (c *client) readRows(count int) error {
	rowIndex := rand.IntN(rowCount - count)
	query := kv.Query{Begin: encodeKey('t', rowIndex)}
	if count > 1 {
		query.End = encodeKey('t', rowIndex+count)
	}
	results, err := c.db.Read(context.Background(), kv.Version(c.readVersion.Load()), []kv.Query{query})
	if err == nil && (len(results[0].Pairs) == 0 || !bytes.HasPrefix(results[0].Pairs[0].Value, query.Begin)) {
		return fmt.Errorf("row %d is absent or has a wrong value", rowIndex)
	}
	return err
}

func (c *client) refreshReadVersion() {
	for {
		version, err := c.db.GetReadVersion(context.Background(), kv.PriorityImmediate)
		exitOnError(err)
		time.Sleep(250 * time.Millisecond)
		c.readVersion.Store(int64(version))
	}
}

// sendAtRate prints the median and the 99th percentile of the latency in milliseconds.
func sendAtRate(name string, rate int, sendRequest func(sequence int) error) {
	var group sync.WaitGroup
	latencies, startTime := make([]float64, runSeconds*rate), time.Now()
	for sequence := range latencies {
		time.Sleep(time.Until(startTime.Add(time.Duration(sequence) * time.Second / time.Duration(rate))))
		group.Go(func() {
			sendTime := time.Now()
			exitOnError(sendRequest(sequence))
			latencies[sequence] = time.Since(sendTime).Seconds() * 1000
		})
	}
	group.Wait()
	measured := slices.Sorted(slices.Values(latencies[warmUpSeconds*rate:]))
	fmt.Printf("%s=%.1f/%.1f\n", name, measured[len(measured)/2], measured[len(measured)*99/100])
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: fdbload CLUSTER_FILE")
	}
	db, err := fdb.Open(context.Background(), fdb.Config{ClusterFile: os.Args[1]})
	exitOnError(err)
	c := &client{db: db}
	go c.refreshReadVersion()
	for first := 0; first < rowCount; first += keysPerBatch {
		exitOnError(c.writeRows(func(index int) int { return first + index }))
	}
	time.Sleep(time.Second) // until readVersion covers the import
	fmt.Println("loaded")
	var group sync.WaitGroup
	group.Go(func() { sendAtRate("commit", recordRate, c.appendRecord) })
	group.Go(func() { sendAtRate("get", getRate, func(int) error { return c.readRows(1) }) })
	group.Go(func() { sendAtRate("range", rangeRate, func(int) error { return c.readRows(15) }) })
	sendAtRate("checkpoint", checkpointRate, func(int) error { return c.writeRows(func(int) int { return rand.IntN(rowCount) }) })
	group.Wait()
}
