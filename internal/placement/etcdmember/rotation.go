package etcdmember

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"time"
)

// rotationStagger separates the restarts of members whose CA files change
// together, so that the others keep a quorum.
const rotationStagger = 3 * time.Second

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
	content, _, _ := m.config.Security.LoadAuthorities() // New connections log the error.
	return content
}

// shouldReloadAuthorities reports whether to start etcd again now. etcd's peer
// transport rereads its certificate for each connection, but the CA file only
// at a start.
func (m *Member) shouldReloadAuthorities(current *server) bool {
	if !m.config.Security.TLSEnabled() {
		return false
	}
	if content := m.readAuthorities(); content == nil || bytes.Equal(content, current.authorities) {
		current.authoritiesChangeTime = time.Time{}
		return false
	}
	if current.authoritiesChangeTime.IsZero() {
		current.authoritiesChangeTime = time.Now()
	}
	delay := rotationStagger * time.Duration(slices.Index(m.memberList.Load().listNames(), m.config.Name))
	return time.Since(current.authoritiesChangeTime) >= delay && m.keyPair.getSecurity().Validate() == nil
}

// stopForReload stops etcd and reports whether it can resume its Raft identity,
// which needs no other member. That is safe only within one process, whose disk
// cannot have been replaced by an older one.
func (m *Member) stopForReload() bool {
	current := m.server.Load()
	if current == nil {
		return m.canResume
	}
	m.stopServer(true)
	if current.directory != m.disk.getReplicaDirectory() || current.generation != m.disk.manifest.Generation {
		return false
	}
	// The caller's fallback, stopAndPublish, reports the failures.
	position, err := m.disk.verifyReplica()
	return err == nil && m.disk.corruption == nil && m.disk.scan.appliedIndex <= position.Index
}

func (m *Member) resumeServer() (*server, error) {
	m.config.Logger.Info("restarting etcd with the new --ca-path")
	return m.startServer(m.disk.getReplicaDirectory(), m.disk.manifest.Generation)
}
