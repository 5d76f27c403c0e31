package witnessclient

import (
	"context"
	"errors"
	"fmt"

	"github.com/parvane/kvbridge/internal/format/witnessproto"
)

type sealResult struct {
	memberName string
	response   witnessproto.Message
	err        error
}

// Recover implements engine.Witnesses. It asks each witness once.
//
// Every quorum must contain a sealed witness that still has its entries. That holds for a
// complete witness, and for one of any two, since at most one disk is old or empty.
func (c *Client) Recover(ctx context.Context, incarnation uint64) (entries [][]byte, err error) {
	// A boot that registers after this read finds the fence revoked.
	registry, err := witnessproto.LoadRegistry(ctx, c.config.DB)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan sealResult, len(registry.Members))
	for _, member := range registry.Members {
		request := witnessproto.Message{ClusterID: registry.ClusterID, BootID: member.BootID, Batch: witnessproto.Batch{Incarnation: incarnation}}
		go func() {
			response, err := c.sealWitness(ctx, member, request)
			results <- sealResult{member.Name, response, err}
		}()
	}
	sealedCount, completeCount, outsideQuorumCount := 0, 0, len(registry.Members)-registry.GetQuorum()
	for range registry.Members {
		result := <-results
		if result.err != nil {
			err = errors.Join(err, fmt.Errorf("member %s: %w", result.memberName, result.err))
			continue
		}
		for _, entry := range result.response.Batch.Entries {
			entries = append(entries, entry.Data)
		}
		if sealedCount++; result.response.IsComplete {
			completeCount++
		}
		if completeCount >= outsideQuorumCount+1 || sealedCount >= outsideQuorumCount+2 {
			return entries, nil
		}
	}
	return nil, errors.Join(fmt.Errorf("the locks of incarnation %d need more placement members: %d of %d responded, of which %d had restarted",
		incarnation, sealedCount, len(registry.Members), sealedCount-completeCount), err)
}

// sealWitness uses a new connection, because an earlier one may lead to a process that is gone.
func (c *Client) sealWitness(ctx context.Context, member witnessproto.Member, request witnessproto.Message) (witnessproto.Message, error) {
	connection, err := c.config.Dial(member.Address)
	if err != nil {
		return witnessproto.Message{}, err
	}
	defer connection.Close()
	stream, err := witnessproto.OpenStream(ctx, connection, witnessproto.SealMethod)
	if err == nil {
		err = stream.Send(request)
	}
	if err != nil {
		return witnessproto.Message{}, err
	}
	return stream.Receive()
}
