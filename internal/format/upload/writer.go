package upload

import (
	"bytes"

	"github.com/parvane/kvbridge/internal/format/mvcc"
	"github.com/parvane/kvbridge/internal/format/segment"
	"github.com/parvane/kvbridge/internal/format/sentinel"
	"github.com/parvane/kvbridge/internal/format/sortedrun"
	"github.com/parvane/kvbridge/internal/store/kv"
)

// maxRunStartBytes bounds a run's first key, which is part of its prefix, so that one transaction can clear all runs of a file.
const maxRunStartBytes = 1024

// WriterOptions sets the sizes of what a Writer stages.
type WriterOptions struct {
	Format *mvcc.Format
	// BlockBytes is that of sortedrun.Options. RunBytes is the decoded size at which a run ends.
	BlockBytes, RunBytes int
	// PartBytes is about the size of a frame's rows, and of the blocks in a Part.
	PartBytes int
}

// Part is staged data on its way to File.Stage.
type Part struct {
	// Bytes is about the memory that the part holds.
	Bytes int
	// Encode returns its mutations, on any goroutine. They must be committed in order, in any number of steps.
	Encode func() []kv.Mutation
	// IsBarrier means that no later part may be committed before this one.
	IsBarrier bool
}

// Writer divides the rows of a file between runs and frames. A run holds finished heads, in the form and under the
// store keys of a segment's base, so the owner can attach it without reading it. Frames hold what cannot be a head
// by itself: a long value, a Delete, an overlapped rollback, a key's further versions, and raw rows.
type Writer struct {
	file    *File
	options WriterOptions
	stage   func(Part) error
	frame   *Frame
	lastKey []byte

	// run is nil between two runs. blocks are its mutations that no Part has yet.
	run          *sortedrun.Writer
	runPrefix    []byte
	isRunListed  bool
	blocks       []kv.Mutation
	blockBytes   int
	key, encoded []byte
}

// NewWriter returns a writer that passes its parts to stage, and keeps the counts of frames and runs in f.
func (f *File) NewWriter(options WriterOptions, stage func(Part) error) *Writer {
	return &Writer{file: f, options: options, stage: stage, frame: &Frame{IsRestored: f.IsDownloaded}, key: mvcc.HeadKey(mvcc.Transactional, nil)}
}

// AddRow takes the rows in the order of their keys, which must not change afterwards.
func (w *Writer) AddRow(row *Row) error {
	isRepeated := bytes.Equal(w.lastKey, row.Key)
	if w.lastKey = row.Key; !isRepeated && w.encodeHead(row) {
		return w.addHead()
	}
	w.file.FrameRowCount++
	if w.frame.AddRow(row); w.frame.GetBytes() < w.options.PartBytes {
		return nil
	}
	return w.flushFrame()
}

// encodeHead sets key and encoded and opens a run, if row can be in one.
func (w *Writer) encodeHead(row *Row) (isEncoded bool) {
	if row.IsDelete || row.HasOverlappedRollback || w.file.Keyspace != mvcc.Transactional {
		return false
	}
	format, record := w.options.Format, row.MakeRecord()
	w.encoded, isEncoded = format.AppendImportedHead(w.encoded[:0], &record)
	if w.key = append(w.key[:1], row.Key...); !isEncoded || w.run != nil {
		return isEncoded
	} else if len(row.Key) > maxRunStartBytes {
		return false
	}
	w.runPrefix, w.isRunListed = segment.MakeRunPrefix(w.key, segment.RunID(format.NewChunkID())), false
	if len(sentinel.MakeKey(w.file.makeRunKey(w.runPrefix))) <= format.Limits.KeyBytes {
		w.run = sortedrun.NewWriter(w.runPrefix, sortedrun.Options{BlockBytes: w.options.BlockBytes, Limits: format.Limits})
	}
	return w.run != nil
}

func (w *Writer) addHead() error {
	if err := w.run.Add(w.key, w.encoded); err != nil {
		return err
	} else if w.run.GetDecodedBytes() >= int64(w.options.RunBytes) {
		return w.finishRun()
	}
	finished := w.run.TakeMutations()
	w.blocks, w.blockBytes = append(w.blocks, finished...), w.blockBytes+mvcc.Step(finished).Size()
	// The first block goes alone, because the others wait for it.
	if w.blockBytes >= w.options.PartBytes || w.blockBytes > 0 && !w.isRunListed {
		return w.flushBlocks()
	}
	return nil
}

// flushBlocks first lists the run, so that it can be removed, and stores its first value. A range deletion clears
// the runs that start in its span, also staged ones. If that value still exists, so do all that followed it.
func (w *Writer) flushBlocks() error {
	mutations := w.blocks
	if w.blocks, w.blockBytes = nil, 0; !w.isRunListed {
		w.isRunListed = true
		first := []kv.Mutation{{Key: w.file.makeRunKey(w.runPrefix), Value: []byte{}}, mutations[0]}
		if err := w.stage(Part{Bytes: mvcc.Step(first).Size(), Encode: func() []kv.Mutation { return first }, IsBarrier: true}); err != nil {
			return err
		}
		w.blocks = mutations[1:]
		w.blockBytes = mvcc.Step(w.blocks).Size()
		return nil
	}
	return w.stage(Part{Bytes: mvcc.Step(mutations).Size(), Encode: func() []kv.Mutation { return mutations }})
}

func (w *Writer) finishRun() error {
	written, mutations := w.run.Finish()
	w.run, w.blocks = nil, append(w.blocks, mutations...)
	if w.file.RunCount++; !w.isRunListed {
		if err := w.flushBlocks(); err != nil {
			return err
		}
	}
	description := []kv.Mutation{{Key: w.file.makeRunKey(w.runPrefix), Value: written.Run.AppendEncoded(nil)}}
	w.blocks = append(w.blocks, sentinel.AppendMutations(description, w.options.Format.Version >= mvcc.FormatVersion4)...)
	return w.flushBlocks()
}

func (w *Writer) flushFrame() error {
	frame, file := w.frame, w.file
	attempt, frameIndex, limits := file.Attempt, file.FrameCount, w.options.Format.Limits
	w.frame, file.FrameCount, file.MaxFrameBytes = &Frame{IsRestored: frame.IsRestored}, frameIndex+1, max(file.MaxFrameBytes, frame.GetBytes())
	return w.stage(Part{Bytes: frame.GetBytes(), Encode: func() []kv.Mutation { return frame.Encode(attempt, frameIndex, limits) }})
}

// Flush passes on the last parts.
func (w *Writer) Flush() error {
	if w.run != nil {
		if err := w.finishRun(); err != nil {
			return err
		}
	}
	if w.frame.GetBytes() == 0 {
		return nil
	}
	return w.flushFrame()
}
