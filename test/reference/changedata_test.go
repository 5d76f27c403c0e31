package reference

import (
	"bytes"
	"cmp"
	"context"
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/pingcap/kvproto/pkg/cdcpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	"github.com/parvane/kvbridge/internal/format/cdcproto"
	"github.com/parvane/kvbridge/internal/ops/cdcclient"
	"github.com/parvane/kvbridge/internal/verify/testcluster"
)

const changeDataRecordingPath = "testdata/change-data-answers.txt"

var recordsChangeData = flag.Bool("record-change-data", false, "rewrite "+changeDataRecordingPath+" with TiKV's answers")

func collectChangeDataAnswers(t *testing.T, e *engine) string {
	scenarios := map[string]func(*session){}
	for name, scenario := range changeDataScenarios {
		scenarios[name] = func(s *session) { scenario(&feedSession{session: s, commitTimestamps: map[uint64]uint64{}}) }
	}
	return collectAnswers(t, e, scenarios)
}

func TestChangeDataAnswersMatchTheRecording(t *testing.T) {
	e := connectEngine(t, testcluster.Start(t, testcluster.Options{}).PlacementAddresses(), false)
	requireRecordedAnswers(t, changeDataRecordingPath, collectChangeDataAnswers(t, e))
}

func TestChangeDataRecordingMatchesTiKV(t *testing.T) {
	answers := collectChangeDataAnswers(t, startSSTCluster(t).engine)
	if *recordsChangeData {
		require.NoError(t, os.WriteFile(changeDataRecordingPath, []byte(answers), 0o600))
	}
	requireRecordedAnswers(t, changeDataRecordingPath, answers)
}

// feedSession uses placement's timestamps, as resolved timestamps do. Its answers name them by their order.
type feedSession struct {
	*session
	startTimestamps []uint64
	// commitTimestamps is keyed by start timestamp.
	commitTimestamps map[uint64]uint64
}

func (s *feedSession) beginTransaction() uint64 {
	s.startTimestamps = append(s.startTimestamps, s.getTimestamp(s.t))
	return s.startTimestamps[len(s.startTimestamps)-1]
}

// newPrewrite starts a transaction.
func (s *feedSession) newPrewrite(op kvrpcpb.Op, value string, suffixes ...string) *kvrpcpb.PrewriteRequest {
	var keys [][]byte
	for _, suffix := range suffixes {
		keys = append(keys, s.makeKey(suffix))
	}
	request := buildPrewrite(s.beginTransaction(), op, []byte(value), keys...)
	request.Context = s.newContext()
	return request
}

func listKeys(prewrite *kvrpcpb.PrewriteRequest) (keys [][]byte) {
	for _, mutation := range prewrite.Mutations {
		keys = append(keys, mutation.Key)
	}
	return keys
}

func (s *feedSession) commitKeys(startTS uint64, keys ...[]byte) {
	if s.commitTimestamps[startTS] == 0 {
		s.commitTimestamps[startTS] = s.getTimestamp(s.t)
	}
	s.requireSuccess(&kvrpcpb.CommitRequest{StartVersion: startTS, CommitVersion: s.commitTimestamps[startTS], Keys: keys})
}

// runTransaction commits prewrite in the way that it selects.
func (s *feedSession) runTransaction(prewrite *kvrpcpb.PrewriteRequest) {
	response := s.requireSuccess(prewrite).(*kvrpcpb.PrewriteResponse)
	if s.commitTimestamps[prewrite.StartVersion] = max(response.OnePcCommitTs, response.MinCommitTs); response.OnePcCommitTs == 0 {
		s.commitKeys(prewrite.StartVersion, listKeys(prewrite)...)
	}
}

func (s *feedSession) putKeys(value string, suffixes ...string) {
	s.runTransaction(s.newPrewrite(kvrpcpb.Op_Put, value, suffixes...))
}

func (s *feedSession) newRequest(requestID, checkpointTS uint64) *cdcpb.ChangeDataRequest {
	return &cdcpb.ChangeDataRequest{
		Header:   &cdcpb.Header{ClusterId: s.pd.GetClusterID(s.t.Context()), TicdcVersion: cdcclient.ProtocolVersion},
		RegionId: s.region.Id, RegionEpoch: s.newContext().RegionEpoch, RequestId: requestID, CheckpointTs: checkpointTS,
	}
}

// feed is one stream, with the state that a client keeps for each request ID.
type feed struct {
	*feedSession
	cdcpb.ChangeData_EventFeedClient
	cancel   context.CancelFunc
	requests map[uint64]*feedRequest
	// rowTypes and resolvedForms hold what the stream has sent.
	rowTypes, resolvedForms map[string]bool
}

type feedRequest struct {
	assembler  cdcclient.Assembler
	rows       []*cdcpb.Event_Row
	resolvedTS uint64
	// events are INITIALIZED and the errors.
	events []string
}

// openFeed calls EventFeedV2 with features, or EventFeed if there are none.
func (s *feedSession) openFeed(storeID uint64, features ...string) *feed {
	ctx, cancel := context.WithTimeout(s.t.Context(), timeout)
	s.t.Cleanup(cancel)
	f, client := &feed{feedSession: s, cancel: cancel, requests: map[uint64]*feedRequest{}, rowTypes: map[string]bool{}, resolvedForms: map[string]bool{}},
		cdcpb.NewChangeDataClient(s.connections[storeID])
	var err error
	if len(features) == 0 {
		f.ChangeData_EventFeedClient, err = client.EventFeed(ctx)
	} else {
		f.ChangeData_EventFeedClient, err = client.EventFeedV2(metadata.AppendToOutgoingContext(ctx, cdcproto.FeaturesHeader, strings.Join(features, ",")))
	}
	require.NoError(s.t, err)
	return f
}

// subscribe returns a multiplexed stream to the leader, once each request is initialized.
func (s *feedSession) subscribe(requests ...*cdcpb.ChangeDataRequest) *feed {
	f := s.openFeed(s.leader.StoreId, cdcproto.MultiplexingFeature)
	for _, request := range requests {
		require.Equal(s.t, "INITIALIZED", f.exchange(request))
	}
	return f
}

// exchange sends request and returns the next event of its request ID.
func (f *feed) exchange(request *cdcpb.ChangeDataRequest) string {
	if f.requests[request.RequestId] == nil {
		f.requests[request.RequestId] = &feedRequest{}
	}
	require.NoError(f.t, f.Send(request))
	return f.receiveEvent(request.RequestId)
}

func (f *feed) receiveEvent(requestID uint64) string {
	request := f.requests[requestID]
	for len(request.events) == 0 {
		f.receiveMessage()
	}
	event := request.events[0]
	request.events = request.events[1:]
	return event
}

func (f *feed) receiveMessage() {
	message, err := f.Recv()
	require.NoError(f.t, err, "isTiKV=%t", f.isTiKV)
	for _, event := range message.Events {
		request := f.requests[event.RequestId]
		if event.GetError() != nil {
			request.events = append(request.events, formatFeedError(event.GetError()))
		} else if ts, isResolved := event.Event.(*cdcpb.Event_ResolvedTs); isResolved {
			f.resolvedForms[fmt.Sprintf("event of request %d", event.RequestId)], request.resolvedTS = true, ts.ResolvedTs
		}
		for _, row := range event.GetEntries().GetEntries() {
			if f.rowTypes[row.Type.String()] = true; row.Type == cdcpb.Event_INITIALIZED {
				request.events = append(request.events, "INITIALIZED")
			}
			require.NoError(f.t, request.assembler.AddRow(row, func(row *cdcpb.Event_Row) error {
				require.Greater(f.t, row.CommitTs, request.resolvedTS)
				request.rows = append(request.rows, row)
				return nil
			}))
		}
	}
	if resolved := message.ResolvedTs; resolved != nil {
		f.resolvedForms[fmt.Sprintf("batch of request %d", resolved.RequestId)] = true
		for id, request := range f.requests {
			if resolved.RequestId == id || resolved.RequestId == 0 {
				request.resolvedTS = resolved.Ts
			}
		}
	}
}

// formatFeedError keeps the key ranges of the current regions.
func formatFeedError(failure *cdcpb.Error) string {
	for _, region := range failure.GetEpochNotMatch().GetCurrentRegions() {
		region.Peers = nil
	}
	if mismatch := failure.ClusterIdMismatch; mismatch != nil {
		mismatch.Current = min(mismatch.Current, 1)
	}
	return formatAnswer(failure, nil)
}

func formatSet(set map[string]bool) string { return strings.Join(slices.Sorted(maps.Keys(set)), ", ") }

func formatValue(value []byte) string {
	if len(value) > 20 {
		return fmt.Sprintf("%.4s...(%d)", value, len(value))
	}
	return string(value)
}

// receiveRows waits until requestID is resolved up to minResolvedTS. It returns the new rows by key, and those of a key in their order.
func (f *feed) receiveRows(requestID, minResolvedTS uint64) (texts []string) {
	request := f.requests[requestID]
	for request.resolvedTS < minResolvedTS {
		f.receiveMessage()
		require.Empty(f.t, request.events, "isTiKV=%t", f.isTiKV)
	}
	slices.SortStableFunc(request.rows, func(a, b *cdcpb.Event_Row) int { return bytes.Compare(a.Key, b.Key) })
	for _, row := range request.rows {
		require.Equal(f.t, cmp.Or(f.commitTimestamps[row.StartTs], row.StartTs), row.CommitTs)
		text := fmt.Sprintf("t%d %s %s=%s old=%s", slices.Index(f.startTimestamps, row.StartTs), row.OpType,
			bytes.TrimPrefix(row.Key, f.start), formatValue(row.Value), formatValue(row.OldValue))
		if row.TxnSource != 0 {
			text += fmt.Sprint(" source=", row.TxnSource)
		}
		texts = append(texts, text)
	}
	request.rows = nil
	return texts
}

// compareRows records the rows of requestID up to now.
func (f *feed) compareRows(label string, requestID uint64) {
	f.recordText(label, strings.Join(f.receiveRows(requestID, f.getTimestamp(f.t)), "; "))
}

// compareInitialScan records the rows of a new subscription.
func (s *feedSession) compareInitialScan(label string, request *cdcpb.ChangeDataRequest) {
	f := s.subscribe(request)
	defer f.cancel()
	s.recordText(label, strings.Join(f.receiveRows(request.RequestId, 0), "; "))
}

// compareHolder records the transaction whose start timestamp the next two resolved timestamps of request 1 are, once they reach startTS.
func (f *feed) compareHolder(label string, startTS uint64) {
	request := f.requests[1]
	for range 2 {
		for request.resolvedTS = 0; request.resolvedTS < startTS; {
			f.receiveMessage()
		}
	}
	f.recordText(label, fmt.Sprintf("held by t%d", slices.Index(f.startTimestamps, request.resolvedTS)))
}
