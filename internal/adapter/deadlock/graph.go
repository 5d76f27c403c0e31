package deadlock

import (
	"cmp"
	"slices"
	"sync"
	"time"

	deadlockpb "github.com/pingcap/kvproto/pkg/deadlock"
)

const (
	// EdgeLifetime removes edges whose cleanup was lost. No wait may last longer.
	EdgeLifetime = time.Second
	// maxEdgeCount bounds the graph. Beyond it a new edge is checked for a cycle
	// but not stored.
	maxEdgeCount = 1_000_000
)

type lockID struct {
	keyHash, holderTS uint64
	// followsHolder is set for fair waiters. As in TiKV, the edge of a normal-mode
	// waiter keeps pointing at the holder that it first met.
	followsHolder bool
}

// lockNode is shared by all edges that wait for one lock, so that a change of
// holder redirects them in O(1).
type lockNode struct {
	lockID
	key       []byte
	edgeCount int
	// holderChangeTime is in Unix nanoseconds, or 0.
	holderChangeTime uint64
}

// victimQueue passes to one adapter the victims that other requests than their own have revealed.
type victimQueue chan *deadlockpb.DeadlockResponse

type waitEdge struct {
	waiterTS         uint64
	lock             *lockNode
	resourceGroupTag []byte
	expiry           time.Time
	startTime        uint64
	// victims belongs to the adapter that sent the edge.
	victims victimQueue
}

func (e *waitEdge) getStartTime() uint64 { return max(e.startTime, e.lock.holderChangeTime) }

func (e *waitEdge) buildEntry() *deadlockpb.WaitForEntry {
	return &deadlockpb.WaitForEntry{
		Txn: e.waiterTS, WaitForTxn: e.lock.holderTS,
		KeyHash: e.lock.keyHash, Key: e.lock.key, ResourceGroupTag: e.resourceGroupTag,
	}
}

// waitGraph is the wait-for graph. It is acyclic: the edge that would close a
// cycle is reported and not kept.
type waitGraph struct {
	mutex     sync.Mutex
	locks     map[lockID]*lockNode
	edges     map[uint64][]*waitEdge // by waiterTS
	edgeCount int
	nextSweep time.Time
}

func newWaitGraph() *waitGraph {
	return &waitGraph{locks: make(map[lockID]*lockNode), edges: make(map[uint64][]*waitEdge)}
}

// apply updates the graph and returns one response for each victim on the sender, whose queue
// is victims. A Detect request with an empty list of replacements adds an edge that follows later ones.
func (g *waitGraph) apply(request *deadlockpb.DeadlockRequest, victims victimQueue, now time.Time) []*deadlockpb.DeadlockResponse {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.sweepExpiredEdges(now)
	entry := &request.Entry
	var responses []*deadlockpb.DeadlockResponse
	switch {
	case len(request.ReplaceLocksByKeys.GetItems()) > 0:
		for _, item := range request.ReplaceLocksByKeys.Items {
			responses = append(responses, g.replaceHolder(item, now)...)
		}
	case request.Tp == deadlockpb.DeadlockRequestType_Detect:
		responses = g.addEdge(entry, request.ReplaceLocksByKeys != nil, victims, now)
	case request.Tp == deadlockpb.DeadlockRequestType_CleanUpWaitFor:
		g.removeKeyEdge(entry.Txn, entry.KeyHash)
	case request.Tp == deadlockpb.DeadlockRequestType_CleanUp:
		g.removeEdges(entry.Txn, func(*waitEdge) bool { return true })
	}
	return responses
}

func (g *waitGraph) addEdge(entry *deadlockpb.WaitForEntry, followsHolder bool, victims victimQueue, now time.Time) (responses []*deadlockpb.DeadlockResponse) {
	g.removeKeyEdge(entry.Txn, entry.KeyHash)
	if entry.Txn == entry.WaitForTxn {
		return nil
	}
	for {
		path := g.findPath(entry.WaitForTxn, now, func(edge *waitEdge) bool { return edge.lock.holderTS == entry.Txn })
		if path == nil {
			break
		}
		index := findLaterEdge(entry, path)
		if index < 0 {
			return append(responses, buildResponse(entry, path))
		}
		victim, resent := path[index], &waitEdge{waiterTS: entry.Txn, resourceGroupTag: entry.ResourceGroupTag,
			lock: &lockNode{lockID: lockID{keyHash: entry.KeyHash, holderTS: entry.WaitForTxn}, key: entry.Key}}
		response := buildResponse(victim.buildEntry(), slices.Concat(path[index+1:], []*waitEdge{resent}, path[:index]))
		g.removeKeyEdge(victim.waiterTS, victim.lock.keyHash)
		if victim.victims == victims {
			responses = append(responses, response)
			continue
		}
		select {
		case victim.victims <- response:
		default:
			droppedRequestCounter.Inc() // The victim times out and registers again.
		}
	}
	if g.edgeCount >= maxEdgeCount {
		droppedRequestCounter.Inc()
		return responses
	}
	id := lockID{keyHash: entry.KeyHash, holderTS: entry.WaitForTxn, followsHolder: followsHolder}
	lock := g.locks[id]
	if lock == nil {
		lock = &lockNode{lockID: id, key: entry.Key}
		g.locks[id] = lock
	}
	lock.edgeCount++
	g.edgeCount++
	g.edges[entry.Txn] = append(g.edges[entry.Txn], &waitEdge{
		waiterTS: entry.Txn, lock: lock, resourceGroupTag: entry.ResourceGroupTag, expiry: now.Add(EdgeLifetime),
		startTime: getStartTime(entry), victims: victims})
	return responses
}

// findLaterEdge returns the index in path of the edge that closed the cycle, or -1 if entry did.
func findLaterEdge(entry *deadlockpb.WaitForEntry, path []*waitEdge) int {
	latest := slices.MaxFunc(path, func(a, b *waitEdge) int { return cmp.Compare(a.getStartTime(), b.getStartTime()) })
	if entry.WaitTime&resentFlag == 0 || latest.getStartTime() <= getStartTime(entry) {
		return -1
	}
	return slices.Index(path, latest)
}

// replaceHolder redirects the fair waiters of one lock. Each of them that the new
// holder waits for, directly or not, closes a cycle.
func (g *waitGraph) replaceHolder(item *deadlockpb.ReplaceLockByKeyItem, now time.Time) []*deadlockpb.DeadlockResponse {
	lock := g.locks[lockID{keyHash: item.GetKeyHash(), holderTS: item.GetOldLockTs(), followsHolder: true}]
	if lock == nil {
		return nil
	}
	delete(g.locks, lock.lockID)
	lock.holderTS, lock.holderChangeTime = item.GetNewLockTs(), uint64(now.UnixNano())
	g.locks[lock.lockID] = lock
	g.removeKeyEdge(lock.holderTS, lock.keyHash)

	var responses []*deadlockpb.DeadlockResponse
	for {
		path := g.findPath(lock.holderTS, now, func(edge *waitEdge) bool { return edge.lock == lock })
		if path == nil {
			return responses
		}
		victim := path[len(path)-1]
		responses = append(responses, buildResponse(victim.buildEntry(), path[:len(path)-1]))
		g.removeKeyEdge(victim.waiterTS, lock.keyHash)
	}
}

// buildResponse describes a cycle. path leads from the holder back to the
// victim, so its last edge names the key that the victim holds.
func buildResponse(victim *deadlockpb.WaitForEntry, path []*waitEdge) *deadlockpb.DeadlockResponse {
	response := &deadlockpb.DeadlockResponse{Entry: *victim, DeadlockKeyHash: path[len(path)-1].lock.keyHash}
	for _, edge := range path {
		response.WaitChain = append(response.WaitChain, edge.buildEntry())
	}
	return response
}

// findPath returns live edges that lead from startTS to an edge that satisfies
// isTarget, inclusive, or nil.
func (g *waitGraph) findPath(startTS uint64, now time.Time, isTarget func(*waitEdge) bool) []*waitEdge {
	if len(g.edges[startTS]) == 0 {
		return nil
	}
	incoming := map[uint64]*waitEdge{startTS: nil}
	for frontier := []uint64{startTS}; len(frontier) > 0; frontier = frontier[1:] {
		for _, edge := range g.edges[frontier[0]] {
			if !now.Before(edge.expiry) {
				continue
			}
			if isTarget(edge) {
				var path []*waitEdge
				for ; edge != nil; edge = incoming[edge.waiterTS] {
					path = append(path, edge)
				}
				slices.Reverse(path)
				return path
			}
			if _, isVisited := incoming[edge.lock.holderTS]; !isVisited {
				incoming[edge.lock.holderTS] = edge
				frontier = append(frontier, edge.lock.holderTS)
			}
		}
	}
	return nil
}

func (g *waitGraph) removeKeyEdge(waiterTS, keyHash uint64) {
	g.removeEdges(waiterTS, func(edge *waitEdge) bool { return edge.lock.keyHash == keyHash })
}

func (g *waitGraph) removeEdges(waiterTS uint64, isSelected func(*waitEdge) bool) {
	remaining := slices.DeleteFunc(g.edges[waiterTS], func(edge *waitEdge) bool {
		if !isSelected(edge) {
			return false
		}
		g.edgeCount--
		edge.lock.edgeCount--
		if edge.lock.edgeCount == 0 && g.locks[edge.lock.lockID] == edge.lock {
			delete(g.locks, edge.lock.lockID)
		}
		return true
	})
	if len(remaining) == 0 {
		delete(g.edges, waiterTS)
	} else {
		g.edges[waiterTS] = remaining
	}
}

func (g *waitGraph) sweepExpiredEdges(now time.Time) {
	if now.Before(g.nextSweep) {
		return
	}
	g.nextSweep = now.Add(EdgeLifetime)
	for waiterTS := range g.edges {
		g.removeEdges(waiterTS, func(edge *waitEdge) bool { return !now.Before(edge.expiry) })
	}
}
