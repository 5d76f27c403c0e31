package trace

import (
	"fmt"
	"slices"

	"github.com/gogo/protobuf/proto"
	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/parvane/kvbridge/internal/verify/model"
)

// Mismatch is the error for a response that differs from the expected one. Its
// keys and timestamps are the trace's relative ones.
type Mismatch struct {
	Step Step
	// Index is the step's position in its section.
	Index      int
	Difference *Difference
	// Expected and Actual are the whole responses as JSON.
	Expected, Actual string
	// Section is nil if the model, and not a cluster, gave the actual response.
	Section Trace
}

func (m *Mismatch) Error() string {
	position := fmt.Sprintf("line %d", m.Step.Line)
	if m.Step.Line == 0 {
		position = fmt.Sprintf("step %d", m.Index+1)
	}
	return fmt.Sprintf("%s (%s): %s\n  step:     %.2000s\n  expected: %.2000s\n  actual:   %.2000s",
		position, m.Step.Op, m.Difference, m.Step, m.Expected, m.Actual)
}

// simulator runs steps on the model alone, as a cluster of three stores that
// starts with one region.
type simulator struct {
	*model.Model
}

func newInitialRegions() []model.Region {
	peers := []*metapb.Peer{{Id: 5, StoreId: 1}, {Id: 6, StoreId: 2}, {Id: 7, StoreId: 3}}
	meta := &metapb.Region{Id: 4, RegionEpoch: &metapb.RegionEpoch{ConfVer: 1, Version: 2}, Peers: peers}
	return []model.Region{{Meta: meta, Leader: peers[0]}}
}

func newSimulator(config model.Config) simulator {
	s := simulator{model.New()}
	s.Config = config
	s.SetRegions(newInitialRegions())
	// Relative timestamps stay far below this one, and absolute ones far above.
	s.SetCurrentTS(firstAbsoluteTS / 2)
	return s
}

func (s simulator) findStepRegion(step Step) model.Region {
	key := step.getRouteKey()
	if !step.usesRawKeys() {
		key = model.EncodeKey(key)
	}
	return findRegion(s.GetRegions(), key)
}

// apply runs a step. A waiter's ID is its index plus 1.
func (s simulator) apply(step Step, index int) model.Result {
	switch step.Op {
	case OpBegin:
	case OpTransferLeader:
		s.SetRegions(replaceLeader(s.GetRegions(), s.findStepRegion(step)))
	case OpMergeRegion:
		s.SetRegions(mergeRegions(s.GetRegions(), s.findStepRegion(step)))
	case OpSafePoint:
		s.CollectGarbage(step.TS)
	case OpAwait:
		return model.Result{Replies: s.ExpireWaiters()}
	default:
		call := newCall(step.Request, s.findStepRegion(step), step.Routing)
		if step.IsBackground {
			call.WaiterID = index + 1
		}
		return s.Apply(call)
	}
	return model.Result{}
}

func replaceLeader(regions []model.Region, moved model.Region) []model.Region {
	regions = slices.Clone(regions)
	regions[slices.Index(regions, moved)].Leader = getNextPeer(moved)
	return regions
}

func mergeRegions(regions []model.Region, source model.Region) []model.Region {
	if len(regions) < 2 {
		return regions
	}
	target := findMergeTarget(regions, source)
	index, merged := min(slices.Index(regions, source), slices.Index(regions, target)), *target.Meta
	merged.StartKey, merged.EndKey = regions[index].Meta.StartKey, regions[index+1].Meta.EndKey
	// Preparing the merge raises the source's version once more.
	merged.RegionEpoch = &metapb.RegionEpoch{ConfVer: merged.RegionEpoch.ConfVer, Version: max(merged.RegionEpoch.Version, source.Meta.RegionEpoch.Version+1) + 1}
	return slices.Concat(regions[:index], []model.Region{{Meta: &merged, Leader: target.Leader}}, regions[index+2:])
}

// Simulate runs a trace on the model alone, checks every "expect" and calls
// observe, unless it is nil, with each response. It returns a *Mismatch or nil.
func Simulate(trace Trace, config model.Config, observe func(Step, proto.Message)) error {
	for _, section := range trace.SplitSections() {
		s := newSimulator(config)
		for index, step := range slices.Concat(section, Trace{{Op: OpAwait}}) {
			result := s.apply(step, index)
			if err := checkResponse(section, index, result.Response, observe); err != nil {
				return err
			}
			for _, reply := range result.Replies {
				if err := checkResponse(section, reply.WaiterID-1, reply.Response, observe); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func checkResponse(section Trace, index int, response proto.Message, observe func(Step, proto.Message)) error {
	if response == nil {
		return nil
	}
	step := section[index]
	if observe != nil {
		observe(step, response)
	}
	if step.Expect == nil {
		return nil
	}
	if difference := checkExpectation(step.Expect, response); difference != nil {
		return &Mismatch{step, index, difference, encodeJSON(step.Expect), encodeMessage(response), nil}
	}
	return nil
}
