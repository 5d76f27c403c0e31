package etcdmember

import (
	"bytes"
	"context"
	"crypto/x509"
	"errors"
	"net/http"
	"os"
	"slices"
	"time"
)

const (
	// rotationStagger separates the rejoins of members whose CA files change
	// together, so that the others keep a quorum.
	rotationStagger = 3 * time.Second
	// rotationJoinTimeout bounds the wait for a joining member, which may have a
	// certificate that this member's etcd trusts only after the reload.
	rotationJoinTimeout = time.Minute
)

var errCredentialsChanged = errors.New("a TLS file has changed")

// readCredentialFiles returns the contents of the PEM files; an unreadable one is empty.
func (m *Member) readCredentialFiles() (contents [3]string) {
	security := m.config.Security
	for index, path := range []string{security.CAPath, security.CertPath, security.KeyPath} {
		content, _ := os.ReadFile(path)
		contents[index] = string(content)
	}
	return contents
}

func (m *Member) refreshKeyPair() {
	if err := m.keyPair.refresh(); err != nil {
		m.config.Logger.Debug("cannot copy --cert-path and --key-path for etcd", "error", err)
	}
}

// readAuthorities returns the CA file, or nil without TLS or while the file is unusable.
func (m *Member) readAuthorities() []byte {
	content, err := os.ReadFile(m.config.Security.CAPath)
	if err != nil || !x509.NewCertPool().AppendCertsFromPEM(content) {
		return nil
	}
	return content
}

// shouldReloadAuthorities reports whether to start etcd again now. etcd's peer
// transport rereads its certificate for each connection, but the CA file only
// at a start. A rejoin needs both other members, so it waits until they answer.
func (m *Member) shouldReloadAuthorities(ctx context.Context, current *server, members *memberList) bool {
	if !m.config.Security.TLSEnabled() {
		return false
	}
	if content := m.readAuthorities(); content == nil || bytes.Equal(content, current.authorities) {
		current.authoritiesChangeTime = time.Time{}
		return false
	}
	if current.authoritiesChangeTime.IsZero() {
		current.authoritiesChangeTime, current.staggerStartTime = time.Now(), time.Now()
	}
	hasJoiningMember := m.IsServing() && countVoters(current.etcd.Cluster().Members()) < len(members.Entries)
	if hasJoiningMember && time.Since(current.authoritiesChangeTime) < rotationJoinTimeout {
		current.staggerStartTime = time.Now()
		return false
	}
	delay := rotationStagger * time.Duration(slices.Index(members.listNames(), m.config.Name))
	if time.Since(current.staggerStartTime) < delay || m.keyPair.getSecurity().Validate() != nil {
		return false
	}
	for name, entry := range members.Entries {
		if name != m.config.Name && !m.isPeerReachable(ctx, entry.PeerURL) {
			return false
		}
	}
	return true
}

// isPeerReachable reports whether a member's process answers, with or without a running etcd.
func (m *Member) isPeerReachable(ctx context.Context, peerURL string) bool {
	ctx, cancel := context.WithTimeout(ctx, membershipTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, peerURL+"/version", nil)
	if err != nil {
		return false
	}
	response, err := m.peerClient.Do(request)
	return err == nil && response.Body.Close() == nil
}
