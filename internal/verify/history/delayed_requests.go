package history

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/gogo/protobuf/proto"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc"
)

const (
	// deliveryInterval is the mean count of a round's commands between two deliveries.
	deliveryInterval = 30
	// maxDeliveryWait bounds how long a delivery, which may wait for a lock, holds up the command that triggered it.
	maxDeliveryWait = 20 * time.Millisecond
)

var errDelayed = errors.New("injected delay of the request")

// delayedRequest is an attempt that has failed in client-go's transport and is still on its way.
type delayedRequest struct {
	client  *recordingClient
	address string
	request *tikvrpc.Request
	startTS uint64
}

// getTransactionTS returns the start_ts of the transaction that request changes or reads for.
func getTransactionTS(request any) uint64 {
	if read, isRead := request.(interface{ GetVersion() uint64 }); isRead {
		return read.GetVersion()
	}
	_, startTS, _ := describeRequest(request)
	return startTS
}

// delayRequest reports whether it has kept a copy of request, which the caller must then not send.
func (r *round) delayRequest(client *recordingClient, address string, request *tikvrpc.Request) (isDelayed bool) {
	startTS := getTransactionTS(request.Req)
	r.update(func() {
		t := r.transactions[startTS]
		if isDelayed = r.delaysRequests && t != nil && !request.IsRetryRequest && rand.IntN(100) < t.delayPercent; isDelayed {
			// client-go changes the request and its context for the retry.
			copied := *request
			copied.Req, copied.Context = cloneMessage(request.Req.(proto.Message)), *cloneMessage(&request.Context).(*kvrpcpb.Context)
			r.delayed = append(r.delayed, delayedRequest{client, address, &copied, startTS})
		}
	})
	return isDelayed
}

// deliverBefore may deliver delayed requests of one transaction, mostly in their order, ahead of next.
// It favours the moment before that transaction's prewrite, when a lock that it has lost matters most.
func (r *round) deliverBefore(next any) {
	var selected []delayedRequest
	r.update(func() {
		if !r.delaysRequests || len(r.delayed) == 0 {
			return
		}
		startTS := r.delayed[rand.IntN(len(r.delayed))].startTS
		if prewrite, isPrewrite := next.(*kvrpcpb.PrewriteRequest); isPrewrite && rand.IntN(3) == 0 {
			startTS = prewrite.StartVersion
		} else if rand.IntN(deliveryInterval) > 0 {
			return
		}
		selected = r.takeDelayed(func(d delayedRequest) bool { return d.startTS == startTS && rand.IntN(5) > 0 })
		r.deliveries.Add(min(len(selected), 1))
	})
	if len(selected) == 0 {
		return
	}
	isDone := make(chan struct{})
	go func() {
		defer r.deliveries.Done()
		defer close(isDone)
		r.deliverRequests(selected)
	}()
	select {
	case <-isDone:
	case <-time.After(maxDeliveryWait):
	}
}

// takeDelayed removes and returns the selected requests. It requires r.mutex.
func (r *round) takeDelayed(isSelected func(delayedRequest) bool) (selected []delayedRequest) {
	r.delayed = slices.DeleteFunc(r.delayed, func(d delayedRequest) bool {
		isTaken := isSelected(d)
		if isTaken {
			selected = append(selected, d)
		}
		return isTaken
	})
	return selected
}

func (r *round) deliverRequests(requests []delayedRequest) {
	for _, d := range requests {
		// Only the record reads the result.
		_, _ = d.client.sendRecorded(context.Background(), r, d.address, d.request, tikv.ReadTimeoutShort, true)
	}
}

// endDelays delivers the requests of two in three transactions, and returns those of the others.
func (r *round) endDelays() (remaining []delayedRequest) {
	selectedByTS := map[uint64][]delayedRequest{}
	r.update(func() {
		for _, d := range r.takeDelayed(func(d delayedRequest) bool { return d.startTS%3 != 0 }) {
			selectedByTS[d.startTS] = append(selectedByTS[d.startTS], d)
		}
		r.delaysRequests, remaining, r.delayed = false, r.delayed, nil
	})
	for _, selected := range selectedByTS {
		r.deliveries.Go(func() { r.deliverRequests(selected) })
	}
	r.deliveries.Wait()
	return remaining
}

// deliverLate sends the requests of a checked round without recording them. None may change a value.
func deliverLate(requests []delayedRequest) {
	for _, d := range requests {
		_, _ = d.client.Client.SendRequest(context.Background(), d.address, d.request, tikv.ReadTimeoutShort)
	}
}
