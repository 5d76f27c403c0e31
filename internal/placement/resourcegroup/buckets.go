package resourcegroup

import (
	"maps"
	"math"
	"sync"
	"time"

	rmpb "github.com/pingcap/kvproto/pkg/resource_manager"
)

const (
	// defaultPeriod stands in for a request period that is 0 or above maxPeriod.
	defaultPeriod = 5 * time.Second
	maxPeriod     = time.Minute
	// maxClientCount bounds the clients tracked per group. Further ones are
	// served, but do not lower the others' shares.
	maxClientCount = 4096
)

// Buckets holds one token bucket for each existing group that was used. It is
// the leader's memory only: a new leader starts each bucket with one second's
// tokens. The zero value is ready for use.
type Buckets struct {
	mutex   sync.Mutex
	buckets map[string]*bucket
}

type bucket struct {
	// tokens is negative while tokens of the coming period are on loan.
	tokens   float64
	fillTime time.Time
	// fillRate is the group's rate at fillTime.
	fillRate uint64
	// requestTimes holds each recently throttled client's last request.
	requestTimes map[uint64]time.Time
	consumption  rmpb.Consumption
}

// Request is one client's demand for request units.
type Request struct {
	ClientID uint64
	Tokens   float64
	// Period is the time for which the client wants the tokens to last.
	Period time.Duration
}

func (b *Buckets) getBucket(group *rmpb.ResourceGroup, now time.Time) *bucket {
	if b.buckets == nil {
		b.buckets = make(map[string]*bucket)
	}
	if b.buckets[group.Name] == nil {
		b.buckets[group.Name] = &bucket{
			tokens:       float64(group.GetRUSettings().GetRU().GetSettings().GetFillRate()),
			fillTime:     now,
			requestTimes: make(map[uint64]time.Time),
		}
	}
	return b.buckets[group.Name]
}

// Grant answers request. While the bucket has enough tokens the client gets
// them at once; otherwise it gets up to its share of one period, to be spent evenly.
// If the period is on loan, it gets its share of the time since its last request.
func (b *Buckets) Grant(group *rmpb.ResourceGroup, request Request, now time.Time) *rmpb.GrantedRUTokenBucket {
	limits := group.GetRUSettings().GetRU().GetSettings()
	granted := &rmpb.GrantedRUTokenBucket{
		GrantedTokens: &rmpb.TokenBucket{Settings: &rmpb.TokenLimitSettings{BurstLimit: limits.GetBurstLimit()}},
	}
	if math.IsNaN(request.Tokens) {
		// PD's client can compute its average demand as 0/0, and then requests NaN for as long as it uses the group.
		request.Tokens = float64(limits.GetFillRate())
	}
	if request.Tokens <= 0 {
		return granted
	}
	if limits.GetBurstLimit() < 0 {
		granted.GrantedTokens.Tokens = request.Tokens
		return granted
	}
	if request.Period <= 0 || request.Period > maxPeriod {
		request.Period = defaultPeriod
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	state := b.getBucket(group, now)
	state.refillTokens(limits, now)
	tokens := request.Tokens
	if tokens > state.tokens {
		periodTokens := float64(limits.GetFillRate()) * request.Period.Seconds()
		elapsed := min(max(now.Sub(state.requestTimes[request.ClientID]), 0), request.Period)
		share := periodTokens / float64(state.countClients(request, now))
		available := min(max(state.tokens, 0)+share, state.tokens+periodTokens)
		tokens = min(tokens, max(available, share*elapsed.Seconds()/request.Period.Seconds()))
		granted.TrickleTimeMs = request.Period.Milliseconds()
		if state.tokens > 0 && tokens < share {
			// The client's rate is tokens divided by this time. Over a whole period, that would be only its past demand.
			granted.TrickleTimeMs = int64(math.Ceil(float64(granted.TrickleTimeMs) * tokens / share))
		}
	}
	state.tokens -= tokens
	granted.GrantedTokens.Tokens = tokens
	return granted
}

func (s *bucket) refillTokens(limits *rmpb.TokenLimitSettings, now time.Time) {
	if limits.GetFillRate() != s.fillRate {
		// A loan at the previous rate could take hours to repay at this one.
		s.tokens, s.fillRate = max(s.tokens, 0), limits.GetFillRate()
	}
	if now.After(s.fillTime) {
		s.tokens += float64(limits.GetFillRate()) * now.Sub(s.fillTime).Seconds()
		s.fillTime = now
	}
	if limits.GetBurstLimit() > 0 {
		s.tokens = min(s.tokens, float64(limits.BurstLimit))
	}
}

// countClients records request and counts the clients throttled within two periods.
func (s *bucket) countClients(request Request, now time.Time) int {
	maps.DeleteFunc(s.requestTimes, func(_ uint64, last time.Time) bool { return now.Sub(last) > 2*request.Period })
	if len(s.requestTimes) < maxClientCount {
		s.requestTimes[request.ClientID] = now
	}
	return len(s.requestTimes)
}

// RecordConsumption adds the request units that a client reports for group.
func (b *Buckets) RecordConsumption(group *rmpb.ResourceGroup, consumption *rmpb.Consumption, now time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	total := &b.getBucket(group, now).consumption
	total.RRU += consumption.GetRRU()
	total.WRU += consumption.GetWRU()
}

// GetConsumption returns the request units reported for the named group.
func (b *Buckets) GetConsumption(name string) *rmpb.Consumption {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	var total rmpb.Consumption
	if state := b.buckets[name]; state != nil {
		total = state.consumption
	}
	return &total
}

// Remove forgets the named group.
func (b *Buckets) Remove(name string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	delete(b.buckets, name)
}
