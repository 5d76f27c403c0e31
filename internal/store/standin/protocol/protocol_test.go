package protocol

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/store/kv"
)

func decodeMutations(entry Entry) (mutations []kv.Mutation, err error) {
	for body := entry.Body(); len(body) > 0; {
		var block Block
		if block, body, err = DecodeBlock(body); err != nil {
			return nil, err
		}
		length, err := block.GetDecodedLength()
		records := make([]byte, length)
		if err == nil {
			err = block.Decompress(records)
		}
		for err == nil && len(records) > 0 {
			var mutation kv.Mutation
			mutation, records, err = DecodeMutation(records)
			mutations = append(mutations, mutation)
		}
		if err != nil {
			return nil, err
		}
	}
	return mutations, nil
}

// encodeTestCommit sends mutation i to node i+1.
func encodeTestCommit() (*kv.Commit, []byte) {
	commit := &kv.Commit{
		ReadVersion: 7, ReadConflicts: []kv.Range{kv.KeyRange([]byte("r"))}, WriteConflicts: []kv.Range{kv.PrefixRange([]byte("w"))},
		Mutations: []kv.Mutation{{Key: []byte("a"), Value: make([]byte, 1000)}, {Type: kv.ClearRange, Key: []byte("b"), Value: []byte("c")}},
	}
	payload := AppendCommitHeader(nil, &ClusterMap{ClusterID: 1, Epoch: 2}, commit)
	for index, mutation := range commit.Mutations {
		payload = AppendBlock(payload, CompressBlock(Team{NodeID(index + 1)}, AppendMutation(nil, mutation), new([]byte)))
	}
	return commit, payload
}

func TestEachNodeReceivesOnlyItsBlocks(t *testing.T) {
	commit, payload := encodeTestCommit()
	require.Less(t, len(payload), 200)
	var request CommitRequest
	require.NoError(t, request.Decode(payload))
	require.Equal(t, commit.ReadConflicts, request.ReadConflicts)
	require.Equal(t, commit.WriteConflicts, request.WriteConflicts)
	for index, expected := range commit.Mutations {
		mutations, err := decodeMutations(bytes.Join(AppendEntryParts(nil, request.Entry, NodeID(index+1)), nil))
		require.NoError(t, err)
		require.Equal(t, []kv.Mutation{expected}, mutations)
	}
}

func FuzzCommitRequest(f *testing.F) {
	_, payload := encodeTestCommit()
	f.Add(payload)
	f.Fuzz(func(t *testing.T, payload []byte) {
		var request CommitRequest
		if request.Decode(payload) == nil {
			filtered := bytes.Join(AppendEntryParts(nil, request.Entry, 1), nil)
			require.LessOrEqual(t, len(filtered), len(request.Entry))
			if _, err := decodeMutations(filtered); err != nil {
				require.ErrorIs(t, err, ErrMalformed)
			}
		}
	})
}

func FuzzReadRequest(f *testing.F) {
	f.Add(AppendQuery(AppendReadHeader(nil, 1, 2), &kv.Query{Begin: []byte("a"), End: []byte("b"), Limit: 3, Reverse: true}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		var request, again ReadRequest
		if request.Decode(payload) != nil {
			return
		}
		encoded := AppendReadHeader(nil, request.ClusterID, request.Version)
		for index := range request.Queries {
			encoded = AppendQuery(encoded, &request.Queries[index])
		}
		require.NoError(t, again.Decode(encoded))
		require.Equal(t, request, again)
	})
}

func FuzzStageRequest(f *testing.F) {
	f.Add((&StageRequest{ClusterID: 1, ID: PayloadID{2}, Block: Block{Data: []byte("data")}}).Append(nil))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if request, err := DecodeStageRequest(payload); err == nil {
			id, byteCount, err := request.GetReference().DecodeReference()
			require.NoError(t, err)
			require.Equal(t, request.ID, id)
			require.Len(t, request.Block.Data, byteCount)
		}
	})
}

func FuzzResult(f *testing.F) {
	f.Add(AppendResultEnd(AppendPair(nil, []byte("key"), nil), true))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if _, rest, err := DecodeResult(payload, nil); err == nil {
			require.Less(t, len(rest), len(payload))
		}
	})
}

func FuzzCheckpoint(f *testing.F) {
	f.Add(EncodeJSON(Checkpoint{Index: 1, Map: &ClusterMap{Nodes: []StorageNode{{ID: 1}}, Shards: []Shard{{}, {Begin: []byte("m")}}}}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if checkpoint, err := DecodeCheckpoint(payload); err == nil && len(checkpoint.Map.Shards) > 0 {
			require.True(t, checkpoint.Map.GetShardRange(checkpoint.Map.FindShard([]byte("key"))).Contains([]byte("key")))
		}
	})
}
