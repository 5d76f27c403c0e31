package etcdmember

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
)

const (
	admissionPath     = "/kvbridge/admission"
	maxAdmissionBytes = 64 << 10
)

// admissionRequest asks etcd's leader for at most one membership change. It
// names IDs, never members, so that a delayed request cannot remove the ID under
// which its sender has joined since.
type admissionRequest struct {
	ClusterID  uint64             `json:"cluster_id"`
	Generation uint64             `json:"generation"`
	RemoveID   uint64             `json:"remove_id,omitempty"`
	Learner    *membership.Member `json:"learner,omitempty"`
	PromoteID  uint64             `json:"promote_id,omitempty"`
	// ShouldScrub makes the leader verify its database.
	ShouldScrub bool `json:"should_scrub,omitempty"`
}

type admissionResponse struct {
	EtcdClusterID uint64               `json:"etcd_cluster_id"`
	Members       []*membership.Member `json:"members"`
}

// ServeHTTP serves the peer port: etcd's own peer protocol and admissions.
func (m *Member) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	current := m.server.Load()
	switch {
	case current == nil:
		http.Error(writer, "etcd is not running", http.StatusServiceUnavailable)
	case request.URL.Path == admissionPath:
		m.serveAdmission(current, writer, request)
	case request.URL.Path == rafthttp.RaftSnapshotPrefix:
		m.serveSnapshot(current, writer, request)
	case strings.HasPrefix(request.URL.Path, rafthttp.RaftStreamPrefix):
		current.peerHandler.ServeHTTP(raftStreamWriter{writer}, request)
	default:
		current.peerHandler.ServeHTTP(writer, request)
	}
}

func (m *Member) serveAdmission(current *server, writer http.ResponseWriter, httpRequest *http.Request) {
	var request admissionRequest
	if err := json.NewDecoder(http.MaxBytesReader(writer, httpRequest.Body, maxAdmissionBytes)).Decode(&request); err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	if request.ClusterID != m.config.ClusterID {
		http.Error(writer, fmt.Sprintf("member belongs to cluster %d, not %d", m.config.ClusterID, request.ClusterID), http.StatusPreconditionFailed)
		return
	}
	// Raft silently drops a membership change while another is pending.
	m.admissionMutex.Lock()
	defer m.admissionMutex.Unlock()
	ctx, cancel := context.WithTimeout(httpRequest.Context(), membershipTimeout)
	defer cancel()
	if err := current.changeMembership(ctx, request); err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	cluster := current.etcd.Cluster()
	// A write error means that the sender is gone; it asks again.
	_ = json.NewEncoder(writer).Encode(admissionResponse{EtcdClusterID: uint64(cluster.ID()), Members: cluster.Members()})
}

func (s *server) changeMembership(ctx context.Context, request admissionRequest) (err error) {
	switch {
	case request.Generation != s.generation:
		return errGenerationChanged
	case !s.isCaughtUp() || s.etcd.Leader() != s.etcd.MemberID():
		return errors.New("member is not etcd's leader")
	case request.RemoveID == uint64(s.etcd.MemberID()):
		return errors.New("remove_id is the leader's own ID")
	case request.RemoveID != 0 || request.Learner != nil || request.ShouldScrub:
		// The learner will receive this database, and etcd panics on invalid pages.
		if err := s.scrubber.waitForScrub(ctx); err != nil {
			return err
		}
	}
	switch {
	case request.RemoveID != 0:
		_, err = s.etcd.RemoveMember(ctx, request.RemoveID)
	case request.Learner != nil:
		if _, err := types.NewURLs(request.Learner.PeerURLs); err != nil {
			return err
		}
		request.Learner.IsLearner = true
		_, err = s.etcd.AddMember(ctx, *request.Learner)
	case request.PromoteID != 0:
		_, err = s.etcd.PromoteMember(ctx, request.PromoteID)
	}
	return err
}

// requestAdmission sends request to every running member and returns the answer
// of etcd's leader. The others refuse, or hang if they are frozen or cut off.
func (m *Member) requestAdmission(ctx context.Context, request admissionRequest) (*admissionResponse, error) {
	request.ClusterID = m.config.ClusterID
	body, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, membershipTimeout)
	defer cancel()
	type result struct {
		response *admissionResponse
		err      error
	}
	entries := m.memberList.Load().Entries
	results := make(chan result, len(entries))
	pendingCount := 0
	for name, entry := range entries {
		if name != m.config.Name && entry.IsRunning {
			pendingCount++
			go func() {
				response, err := m.postAdmission(ctx, entry.PeerURL, body)
				results <- result{response, err}
			}()
		}
	}
	err = errors.New("no etcd leader accepted the membership change")
	for range pendingCount {
		received := <-results
		if received.err == nil {
			return received.response, nil
		}
		err = fmt.Errorf("%w; %w", err, received.err)
	}
	return nil, err
}

func (m *Member) postAdmission(ctx context.Context, peerURL string, body []byte) (*admissionResponse, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, peerURL+admissionPath, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	httpResponse, err := m.peerClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = httpResponse.Body.Close() }()
	encoded, err := io.ReadAll(io.LimitReader(httpResponse.Body, maxAdmissionBytes))
	if err != nil {
		return nil, err
	}
	if httpResponse.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %s", peerURL, bytes.TrimSpace(encoded))
	}
	var response admissionResponse
	return &response, json.Unmarshal(encoded, &response)
}

// isListedByLeader reports whether etcd has a leader that counts current as a member.
func (m *Member) isListedByLeader(ctx context.Context, current *server) bool {
	response, err := m.requestAdmission(ctx, admissionRequest{Generation: current.generation})
	return err == nil && slices.ContainsFunc(response.Members, func(member *membership.Member) bool { return member.ID == current.etcd.MemberID() })
}

// isEtcdStoppedAtPeerURL reports whether a process without etcd, as this one is,
// answers at Config.PeerURL. A wrong setting may name a running member instead.
func (m *Member) isEtcdStoppedAtPeerURL(ctx context.Context) bool {
	return m.probePeer(ctx, m.config.PeerURL) == http.StatusServiceUnavailable
}

// probePeer returns the status code with which the process at peerURL answers, or 0.
func (m *Member) probePeer(ctx context.Context, peerURL string) int {
	ctx, cancel := context.WithTimeout(ctx, membershipTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, peerURL+"/version", nil)
	if err != nil {
		return 0
	}
	response, err := m.peerClient.Do(request)
	if err != nil {
		return 0
	}
	// Only a connection whose body was read is reused.
	_, _ = io.Copy(io.Discard, io.LimitReader(response.Body, maxAdmissionBytes))
	_ = response.Body.Close()
	return response.StatusCode
}

// replaceIdentity removes the earlier IDs with this member's name or peer address
// from the running cluster, and adds a new ID as a learner.
func (m *Member) replaceIdentity(ctx context.Context, generation uint64) (etcdClusterID, memberID uint64, err error) {
	response, err := m.requestAdmission(ctx, admissionRequest{Generation: generation})
	if err != nil {
		return 0, 0, err
	}
	for _, member := range response.Members {
		hasLeftAddress := member.Name != m.config.Name && slices.Contains(member.PeerURLs, m.config.PeerURL) && m.isEtcdStoppedAtPeerURL(ctx)
		if member.Name != m.config.Name && !hasLeftAddress {
			continue
		}
		if _, err := m.requestAdmission(ctx, admissionRequest{Generation: generation, RemoveID: uint64(member.ID)}); err != nil {
			return 0, 0, err
		}
	}
	learner := &membership.Member{
		ID:             types.ID(rand.Uint64()>>1 | 1),
		RaftAttributes: membership.RaftAttributes{PeerURLs: []string{m.config.PeerURL}},
		Attributes:     membership.Attributes{Name: m.config.Name, ClientURLs: []string{m.config.ClientURL}},
	}
	if _, err := m.requestAdmission(ctx, admissionRequest{Generation: generation, Learner: learner}); err != nil {
		return 0, 0, err
	}
	return response.EtcdClusterID, uint64(learner.ID), nil
}
