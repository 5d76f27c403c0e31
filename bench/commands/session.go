package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/gogo/protobuf/proto"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/prometheus/common/expfmt"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/ops/launcher"
	"github.com/parvane/kvbridge/internal/verify/model"
	"github.com/parvane/kvbridge/internal/verify/trace"
)

// session sends commands to a cluster with one region and to the model. After
// the first failure, which it keeps in err, its methods do nothing.
type session struct {
	ctx    context.Context
	remote *trace.RemoteCluster
	info   launcher.Info
	region model.Region
	model  *model.Model
	random *rand.ChaCha8
	err    error
	dataset
}

func openSession(ctx context.Context, info launcher.Info) (*session, error) {
	remote, err := trace.Connect(ctx, info.PDAddresses, transport.Security{})
	if err != nil {
		return nil, err
	}
	s := &session{ctx: ctx, remote: remote, info: info, model: model.New(), random: rand.NewChaCha8([32]byte{})}
	for {
		regions, err := remote.ScanRegions(ctx, nil, nil)
		if len(regions) > 0 {
			// A paused scheduler does not split the region. Placement refuses the call until it knows a region.
			if _, err := sendHTTP(ctx, http.MethodPost, "http://"+info.PDAddresses[0]+"/pd/api/v1/schedulers/all", `{"delay":86400}`); err != nil {
				remote.Close()
				return nil, err
			}
			s.region = regions[0]
			return s, nil
		} else if ctx.Err() != nil {
			remote.Close()
			return nil, errors.Join(ctx.Err(), err)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func sendHTTP(ctx context.Context, method, url, body string) (string, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	if err != nil {
		return "", err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return "", err
	}
	text, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s %s: %s", method, url, response.Status)
	}
	return string(text), errors.Join(err, response.Body.Close())
}

// The metrics that the tables report.
const (
	cpuMetric         = "process_cpu_seconds_total"
	allocationsMetric = "go_memstats_mallocs_total"
	readsMetric       = "kvbridge_store_reads_total"
	queriesMetric     = "kvbridge_store_queries_total"
	commitsMetric     = "kvbridge_store_commits_total"
)

// counter is a metric, summed over its labels and over the nodes of a role.
type counter struct{ role, metric string }

func (s *session) readCounters() map[counter]float64 {
	counters, names := map[counter]float64{}, []string{cpuMetric, allocationsMetric, readsMetric, queriesMetric, commitsMetric}
	for _, node := range s.info.Nodes {
		text, fetchErr := sendHTTP(s.ctx, http.MethodGet, "http://"+node.StatusAddress+"/metrics", "")
		// Parsing all other metrics would take longer than a round.
		lines := slices.DeleteFunc(slices.Collect(strings.Lines(text)), func(line string) bool {
			return !slices.ContainsFunc(names, func(name string) bool { return strings.Contains(line, name) })
		})
		families, parseErr := new(expfmt.TextParser).TextToMetricFamilies(strings.NewReader(strings.Join(lines, "")))
		s.err = cmp.Or(s.err, fetchErr, parseErr)
		for _, name := range names {
			for _, metric := range families[name].GetMetric() {
				counters[counter{node.Role, name}] += metric.GetCounter().GetValue()
			}
		}
	}
	return counters
}

func (s *session) getTimestamp() (ts uint64) {
	if s.err == nil {
		ts, s.err = s.remote.GetTimestamp(s.ctx)
	}
	return ts
}

func (s *session) send(request proto.Message, via trace.Transport) (response proto.Message) {
	if s.err != nil {
		return nil
	}
	reflect.ValueOf(request).Elem().FieldByName("Context").Set(reflect.ValueOf(
		&kvrpcpb.Context{RegionId: s.region.Meta.Id, RegionEpoch: s.region.Meta.RegionEpoch, Peer: s.region.Leader}))
	response, s.err = s.remote.Send(s.ctx, s.region.Leader.StoreId, request, via)
	if split, isSplit := response.(*kvrpcpb.SplitRegionResponse); isSplit && len(split.Regions) > 0 {
		s.region.Meta = split.Regions[len(split.Regions)-1]
	}
	return response
}

// checkResponse applies request to the model. The model and the cluster must
// agree, and must not agree on an error, which would time the wrong path.
func (s *session) checkResponse(request, response proto.Message) {
	if s.err != nil {
		return
	}
	if failure := findErrorField(response); failure != nil {
		s.err = fmt.Errorf("%T has an error: %.300v", response, failure)
		return
	}
	s.compareWithModel(request, response)
}

// getChosenTimestamp returns the commit timestamp, or its lower bound, that a prewrite chose. It is zero for other responses.
func getChosenTimestamp(response proto.Message) uint64 {
	prewrite, _ := response.(*kvrpcpb.PrewriteResponse)
	return max(prewrite.GetOnePcCommitTs(), prewrite.GetMinCommitTs())
}

func (s *session) compareWithModel(request, response proto.Message) {
	switch typed := response.(type) {
	case *kvrpcpb.SplitRegionResponse:
		// The model would choose other region ids.
		if len(typed.Regions) != 2 {
			s.err = fmt.Errorf("split returned %d regions, expected 2", len(typed.Regions))
		}
		return
	case *kvrpcpb.PrewriteResponse:
		if chosen := getChosenTimestamp(typed); chosen != 0 {
			s.model.RaiseMaxTS(0, chosen-1)
		}
	}
	s.compareResponses(s.model.Execute(request), response)
}

func (s *session) compareResponses(expected, response proto.Message) {
	if difference := trace.Compare(expected, response); difference != nil {
		s.err = fmt.Errorf("%T differs from the model's: %.300v", response, difference)
	}
}

func findErrorField(response proto.Message) any {
	for _, name := range []string{"RegionError", "Error", "Errors"} {
		if field := reflect.ValueOf(response).Elem().FieldByName(name); field.IsValid() && !field.IsZero() {
			return field.Interface()
		}
	}
	return nil
}

// execute runs a request of the set-up.
func (s *session) execute(request proto.Message) {
	s.checkResponse(request, s.send(request, trace.TransportUnary))
}

func hasBatchForm(request proto.Message) bool {
	return slices.ContainsFunc((*tikvpb.BatchCommandsRequest_Request)(nil).XXX_OneofWrappers(), func(wrapper any) bool {
		return reflect.TypeOf(wrapper).Elem().Field(0).Type == reflect.TypeOf(request)
	})
}

type caseResult struct {
	unary, batched []time.Duration
	before, after  map[counter]float64
}

func (r caseResult) getMean(metric string) float64 {
	key := counter{launcher.RoleAdapter, metric}
	return (r.after[key] - r.before[key]) / float64(len(r.unary)+len(r.batched))
}

// measureCase builds all operations, times them one at a time, and then checks
// the answers, so that the store counters cover nothing else.
func (s *session) measureCase(c benchmarkCase) (result caseResult) {
	operations := make([]operation, c.operationCount)
	for index := range operations {
		operations[index] = c.build(s)
	}
	var responses []proto.Message
	result.before = s.readCounters()
	for index, requests := range operations {
		via, samples := trace.TransportUnary, &result.unary
		if index%2 == 1 && hasBatchForm(requests[0]) {
			via, samples = trace.TransportBatch, &result.batched
		}
		startTime := time.Now()
		for _, request := range requests {
			responses = append(responses, s.send(request, via))
		}
		*samples = append(*samples, time.Since(startTime))
	}
	result.after = s.readCounters()
	for index, request := range slices.Concat(operations...) {
		s.checkResponse(request, responses[index])
	}
	return result
}
