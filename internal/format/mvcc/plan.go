package mvcc

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/parvane/kvbridge/internal/base/binaryreader"
	"github.com/parvane/kvbridge/internal/format/commitlog"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// Step is the mutations of one store transaction.
type Step []kv.Mutation

// Size returns the bytes that the store counts for the step.
func (s Step) Size() int {
	size := 0
	for _, mutation := range s {
		size += mutation.Size()
	}
	return size
}

// Plan is the sequence of store transactions that applies a Batch atomically.
//
// A batch that fits in one store transaction has one step. Otherwise its chunks
// are staged first, each value under a staging record, and the next step
// publishes them and deletes the staging records. A crash before that step
// leaves only invisible chunks, which CollectAbandoned removes.
//
// If the locks and records alone exceed a step, they are staged too, and the
// publishing step writes an intent that refers to them. From then on the
// command counts as applied: the remaining steps write the locks and records,
// each key within one step, and delete the intent. After a crash the region's
// next owner repeats those steps before it serves.
type Plan struct {
	Steps []Step
	// HasIntent means that keys change in different steps.
	HasIntent bool
}

// MakePlan divides the batch into steps of about stepBytes.
func (b *Batch) MakePlan(keyspace Keyspace, stepBytes int) Plan {
	recordBytes := Step(b.mutations).Size()
	if len(b.chunks) == 0 && (recordBytes <= stepBytes || len(b.Updates) == 1) {
		return Plan{Steps: []Step{b.mutations}}
	}
	if recordBytes+Step(b.chunks).Size() <= stepBytes {
		return Plan{Steps: []Step{append(b.chunks, b.mutations...)}}
	}

	plan := Plan{HasIntent: recordBytes > stepBytes && len(b.Updates) > 1}
	publication := Step(b.mutations)
	var rollForward []Step
	if plan.HasIntent {
		rollForward = b.splitByKey(stepBytes)
		intent := intent{keyspace: keyspace, key: b.selectIntentKey()}
		intent.steps = b.addChunks(keyspace, intent.key, encodeSteps(rollForward))
		publication = Step{{Type: kv.Set, Key: intent.makeKey(), Value: appendValue(nil, intent.steps)}}
		rollForward = append(rollForward, intent.makeFinalStep())
	}
	stagingPrefix := appendChunkID([]byte{stagingTable}, b.Format.NewChunkID())
	plan.Steps = b.stageChunks(stagingPrefix, stepBytes)
	plan.Steps = append(plan.Steps, append(publication, clearRange(kv.PrefixRange(stagingPrefix))))
	plan.Steps = append(plan.Steps, rollForward...)
	return plan
}

// MakeStagedSteps returns the steps that store values and commit publication. The keys of values have the form of
// chunk keys: a prefix that ends in a ChunkID, and an index. Until the last step, CollectAbandoned can remove them.
func (f *Format) MakeStagedSteps(values []kv.Mutation, publication Step, stepBytes int) []Step {
	if len(values) == 0 {
		return []Step{publication}
	}
	batch := Batch{Format: f, chunks: values, mutations: publication}
	return batch.MakePlan(Transactional, stepBytes).Steps
}

// selectIntentKey returns the batch's first key. A key of format 2
// can be too long for a chunk key, and is truncated if it stays in the region.
func (b *Batch) selectIntentKey() []byte {
	key := b.Updates[0].Key
	if truncated := key[:min(len(key), b.Format.getMaxKeyBytes())]; bytes.Compare(truncated, b.RegionStart) >= 0 {
		return truncated
	}
	return key
}

// stepPacker groups mutations into steps of at most limit bytes. A group that
// is larger gets a step of its own.
type stepPacker struct {
	steps           []Step
	limit, lastSize int
}

func (p *stepPacker) add(group ...kv.Mutation) {
	size := Step(group).Size()
	if len(p.steps) == 0 || p.lastSize+size > p.limit {
		p.steps, p.lastSize = append(p.steps, nil), 0
	}
	p.steps[len(p.steps)-1] = append(p.steps[len(p.steps)-1], group...)
	p.lastSize += size
}

// PackSteps divides mutations, in order, into steps of at most stepBytes.
func PackSteps(mutations []kv.Mutation, stepBytes int) []Step {
	packer := stepPacker{limit: stepBytes}
	for _, mutation := range mutations {
		packer.add(mutation)
	}
	return packer.steps
}

// PackGroups is PackSteps for groups of mutations that must each be in one step.
func PackGroups(groups [][]kv.Mutation, stepBytes int) []Step {
	packer := stepPacker{limit: stepBytes}
	for _, group := range groups {
		packer.add(group...)
	}
	return packer.steps
}

func (b *Batch) splitByKey(stepBytes int) []Step {
	packer, start := stepPacker{limit: stepBytes}, 0
	for _, update := range b.Updates {
		packer.add(b.mutations[start:update.mutationEnd]...)
		start = update.mutationEnd
	}
	return packer.steps
}

func (b *Batch) stageChunks(stagingPrefix []byte, stepBytes int) []Step {
	packer := stepPacker{limit: stepBytes}
	var stagedPrefix []byte
	for _, chunk := range b.chunks {
		if prefix := chunk.Key[:len(chunk.Key)-chunkIndexBytes]; !bytes.Equal(prefix, stagedPrefix) {
			stagedPrefix = prefix
			packer.add(b.makeStagingRecord(stagingPrefix, prefix))
		}
		packer.add(chunk)
	}
	return packer.steps
}

const stagingHeaderBytes = 1 + chunkIDBytes

// makeStagingRecord puts chunkPrefix in the value if the key has no room for it, which
// happens only for the longest keys of runs, or after a restore of format 2 under a longer key prefix.
func (b *Batch) makeStagingRecord(stagingPrefix, chunkPrefix []byte) kv.Mutation {
	maxKeyBytes := b.Format.Limits.KeyBytes
	if b.Format.Version >= FormatVersion3 {
		maxKeyBytes = b.Format.Limits.GetPortableKeyBytes()
	}
	if key := slices.Concat(stagingPrefix, chunkPrefix); len(key) <= maxKeyBytes {
		return kv.Mutation{Type: kv.Set, Key: key, Value: []byte{}}
	}
	table, chunkID := chunkPrefix[:1], chunkPrefix[len(chunkPrefix)-chunkIDBytes:]
	return kv.Mutation{Type: kv.Set, Key: slices.Concat(stagingPrefix, table, chunkID), Value: chunkPrefix}
}

// getStagedChunkPrefix reverses makeStagingRecord.
func getStagedChunkPrefix(record kv.Pair) []byte {
	if len(record.Value) > chunkIDBytes {
		return record.Value
	}
	return record.Key[min(len(record.Key), stagingHeaderBytes):]
}

// intent records a command whose remaining steps must be applied.
type intent struct {
	keyspace Keyspace
	// key lies in the region of all of the command's keys, and a
	// region does not split while it has an intent.
	key   []byte
	steps Value
}

func (i intent) makeKey() []byte {
	return append(append(appendChunkID([]byte{intentTable}, i.steps.chunks), byte(i.keyspace)), i.key...)
}

func (i intent) makeFinalStep() Step {
	return Step{{Type: kv.Clear, Key: i.makeKey()}, clearChunks(i.keyspace, i.key, i.steps)}
}

func (i intent) loadSteps(store StoreReader) ([]Step, error) {
	data, err := LoadValue(store, i.keyspace, i.key, i.steps)
	if err != nil {
		return nil, err
	}
	return decodeSteps(data)
}

func decodeIntent(pair kv.Pair) (intent, error) {
	const headerBytes = 1 + chunkIDBytes + 1
	if len(pair.Key) < headerBytes || Keyspace(pair.Key[headerBytes-1]) >= KeyspaceCount {
		return intent{}, fmt.Errorf("%w: invalid intent key", ErrCorrupt)
	}
	d := newDecoder(pair.Value)
	decoded := intent{keyspace: Keyspace(pair.Key[headerBytes-1]), key: pair.Key[headerBytes:], steps: d.readValue()}
	if len(pair.Value) == 0 {
		return decoded, fmt.Errorf("%w: intent at key %X is missing", ErrCorrupt, pair.Key)
	} else if !decoded.steps.isChunked() {
		d.Fail()
	}
	return decoded, d.checkEnd("intent")
}

func encodeSteps(steps []Step) []byte {
	buffer := binary.AppendUvarint(nil, uint64(len(steps)))
	for _, step := range steps {
		buffer = binary.AppendUvarint(buffer, uint64(len(step)))
		for _, mutation := range step {
			buffer = binaryreader.AppendPrefixed(binaryreader.AppendPrefixed(append(buffer, byte(mutation.Type)), mutation.Key), mutation.Value)
		}
	}
	return buffer
}

func decodeSteps(data []byte) ([]Step, error) {
	d := newDecoder(data)
	var steps []Step
	for range d.ReadCount() {
		var step Step
		for range d.ReadCount() {
			mutation := kv.Mutation{Type: kv.MutationType(d.ReadUint8()), Key: d.ReadPrefixed(), Value: d.ReadPrefixed()}
			if mutation.Type > kv.ClearRange {
				d.Fail()
			}
			step = append(step, mutation)
		}
		steps = append(steps, step)
	}
	return steps, d.checkEnd("intent steps")
}

// ReplayIntents passes to commit the remaining steps of each interrupted
// command in bounds. Nothing else may have written those keys since.
func ReplayIntents(store StoreReader, bounds Bounds, commit func(Step) error) error {
	return ScanStore(store, IntentRange(), func(pair kv.Pair) (bool, error) {
		intent, err := decodeIntent(pair)
		if intent.key != nil && !bounds.Contains(intent.keyspace, intent.key) {
			return true, nil
		} else if err != nil {
			return false, err
		}
		steps, err := intent.loadSteps(store)
		if err != nil {
			return false, err
		}
		for _, step := range append(steps, intent.makeFinalStep()) {
			if err := commit(step); err != nil {
				return false, err
			}
		}
		return true, nil
	})
}

// CollectAbandoned passes to commit the steps that remove the staged chunks and
// commit markers of revoked incarnations, which can publish nothing any more. A log keeps its markers.
// isRevoked must be decided before the store is read: a staging record that is
// read earlier may belong to a value that was published since.
func CollectAbandoned(store StoreReader, isRevoked func(incarnation uint64) bool, stepBytes int, commit func(Step) error) error {
	headers, err := commitlog.ReadHeaders(store.ReadStore)
	if err != nil {
		return err
	}
	packer := stepPacker{limit: stepBytes}
	for _, table := range [...]byte{stagingTable, markerTable} {
		err := ScanStore(store, kv.PrefixRange([]byte{table}), func(pair kv.Pair) (bool, error) {
			d := newDecoder(pair.Key[1:])
			switch incarnation := d.ReadBigEndian(); {
			case d.IsInvalid || table == stagingTable && len(pair.Key) <= stagingHeaderBytes+chunkIDBytes:
				return false, fmt.Errorf("%w: invalid key in table %q", ErrCorrupt, table)
			case !isRevoked(incarnation):
			case table == stagingTable:
				packer.add(clearRange(kv.PrefixRange(getStagedChunkPrefix(pair))), kv.Mutation{Type: kv.Clear, Key: pair.Key})
			case !slices.ContainsFunc(headers, func(header commitlog.Header) bool { return header.Incarnation == incarnation }):
				packer.add(kv.Mutation{Type: kv.Clear, Key: pair.Key})
			}
			return true, nil
		})
		if err != nil {
			return err
		}
	}
	for _, step := range packer.steps {
		if err := commit(step); err != nil {
			return err
		}
	}
	return nil
}
