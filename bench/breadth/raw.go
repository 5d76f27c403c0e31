package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"

	"github.com/tikv/client-go/v2/config"
	"github.com/tikv/client-go/v2/rawkv"
	"github.com/tikv/client-go/v2/util/codec"

	"github.com/parvane/kvbridge/internal/verify/workload/measure"
	"github.com/parvane/kvbridge/internal/verify/workload/table"
)

// rawTable is a view whose rows are stored through the raw API.
type rawTable struct {
	*view
	client *rawkv.Client
}

// encodeRawKey returns a key that is also a valid region boundary for transactional clients, should a region split there.
func (r rawTable) encodeRawKey(rowID int64) []byte { return codec.EncodeBytes(nil, r.EncodeKey(rowID)) }

func (r rawTable) checkValue(rowID int64, value []byte) error {
	row, err := r.DecodeRow(rowID, value)
	if err != nil {
		return measure.Violationf("raw read: %v", err)
	}
	return r.checkRow(row, rowID)
}

func (r rawTable) putRows(ctx context.Context, rows []table.Row) error {
	keys, values := make([][]byte, len(rows)), make([][]byte, len(rows))
	for index := range rows {
		keys[index], values[index] = r.encodeRawKey(rows[index].ID), r.EncodeRow(nil, &rows[index])
	}
	return r.client.BatchPut(ctx, keys, values)
}

func (r rawTable) getRow(ctx context.Context, index int64) error {
	rowID := r.drawID("get", index)
	value, err := r.client.Get(ctx, r.encodeRawKey(rowID))
	return cmp.Or(err, r.checkValue(rowID, value))
}

func (r rawTable) batchGetRows(ctx context.Context, index int64) error {
	rowIDs, keys := make([]int64, batchGetKeyCount), make([][]byte, batchGetKeyCount)
	for position := range keys {
		rowIDs[position] = r.drawID("batch-get", index*batchGetKeyCount+int64(position))
		keys[position] = r.encodeRawKey(rowIDs[position])
	}
	values, err := r.client.BatchGet(ctx, keys)
	for position := 0; err == nil && position < len(keys); position++ {
		err = r.checkValue(rowIDs[position], values[position])
	}
	return err
}

func (r rawTable) scanAllRows(ctx context.Context) error {
	for rowID := r.firstID; ; {
		keys, values, err := r.client.Scan(ctx, r.encodeRawKey(rowID), r.encodeRawKey(r.endID+1), statementRowCount)
		for index := 0; err == nil && index < len(keys); index, rowID = index+1, rowID+1 {
			if !bytes.Equal(keys[index], r.encodeRawKey(rowID)) {
				return measure.Violationf("raw scan returned key %x, expected row %d", keys[index], rowID)
			}
			err = r.checkValue(rowID, values[index])
		}
		if err != nil || len(keys) < statementRowCount {
			return cmp.Or(err, checkEqual("the handle after the raw scan", rowID, r.endID))
		}
	}
}

func loadRawTable(ctx context.Context, s *session) error {
	v, err := s.createTable(ctx, shape{rowCount: s.scaleSize(100_000), rowBytes: narrowRowBytes, regionCount: bulkSessionCount})
	if err != nil {
		return err
	}
	// The client keeps its context, which must outlast the load.
	client, err := rawkv.NewClient(context.WithoutCancel(ctx), s.pdAddresses, config.Security{})
	if err != nil {
		return err
	}
	r := rawTable{&v, client}
	s.raw = r
	s.deletions = append(s.deletions, func(ctx context.Context) error {
		return errors.Join(client.DeleteRange(ctx, r.encodeRawKey(0), r.encodeRawKey(v.endID)), client.Close())
	})
	return chain(s.measureLoadStep("batch-put", v.forEachBatch(statementRowCount, bulkSessionCount, r.putRows)), r.scanAllRows)(ctx)
}

func newRawReads(name string, step func(rawTable, context.Context, int64) error, usualCount int64, workerCount int) benchmarkCase {
	return benchmarkCase{name, func(ctx context.Context, s *session) error {
		return s.measure(ctx, repeat(s.scaleSize(usualCount), workerCount, func(ctx context.Context, index int64) error { return step(s.raw, ctx, index) }))
	}}
}

// timeRawPuts appends rows, one in each request.
func timeRawPuts(ctx context.Context, s *session) error {
	r, firstID := s.raw, s.raw.endID
	r.endID += s.scaleSize(2000)
	err := s.measure(ctx, repeat(r.endID-firstID, concurrentSessionCount, func(ctx context.Context, index int64) error {
		return r.client.Put(ctx, r.encodeRawKey(firstID+index), r.EncodeRow(nil, new(r.makeRow(firstID+index))))
	}))
	return cmp.Or(err, r.scanAllRows(ctx))
}

func timeRawScan(ctx context.Context, s *session) error { return s.measure(ctx, s.raw.scanAllRows) }
