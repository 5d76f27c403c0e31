package etcdmember

import (
	"bytes"
	"crypto/tls"
	"encoding/pem"
	"errors"
	"os"
	"slices"

	"github.com/parvane/kvbridge/internal/base/transport"
)

// keyPairCopy holds the last matching certificate and key in a file in memory.
// etcd takes only paths, and reads them for each connection without a fallback.
type keyPairCopy struct {
	security transport.Security
	content  []byte
	file     memoryFile
}

// refresh copies the configured files if they have changed and match.
func (c *keyPairCopy) refresh() error {
	if !c.security.TLSEnabled() {
		return nil
	}
	certificate, certificateErr := os.ReadFile(c.security.CertPath)
	key, keyErr := os.ReadFile(c.security.KeyPath)
	content := slices.Concat(selectBlocks(certificate, true), selectBlocks(key, false))
	if err := errors.Join(certificateErr, keyErr); err != nil || bytes.Equal(content, c.content) {
		return err
	}
	if _, err := tls.X509KeyPair(content, content); err != nil {
		return err
	}
	if err := c.file.replaceContent(content); err != nil {
		return err
	}
	c.content = content
	return nil
}

// selectBlocks returns either the certificates of a PEM file or its other blocks.
func selectBlocks(encoded []byte, isCertificate bool) (selected []byte) {
	for block, rest := pem.Decode(encoded); block != nil; block, rest = pem.Decode(rest) {
		if (block.Type == "CERTIFICATE") == isCertificate {
			selected = append(selected, pem.EncodeToMemory(block)...)
		}
	}
	return selected
}

// getSecurity returns the settings for etcd, with the configured paths if there is no copy.
func (c *keyPairCopy) getSecurity() transport.Security {
	security := c.security
	if c.content != nil {
		security.CertPath, security.KeyPath = c.file.path, c.file.path
	}
	return security
}

// memoryFile is a file that only this process can open, and that reaches no disk.
type memoryFile struct {
	descriptor *os.File
	path       string
}

func (f *memoryFile) close() {
	_ = f.descriptor.Close() // It fails only if the file was never written.
}
