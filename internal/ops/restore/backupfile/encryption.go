package backupfile

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"fmt"
	"io"
	"path"
	"strings"

	"github.com/zeebo/xxh3"
)

const (
	keyBytes   = 32
	nonceBytes = 16
)

// Cipher decrypts the files of one backup. The zero value is that of a backup without encryption.
type Cipher struct {
	aead       cipher.AEAD
	blockBytes int64
}

// NewCipher takes the content of the key file, of which FoundationDB uses the first 32 bytes.
func NewCipher(key []byte, blockBytes int64) (Cipher, error) {
	if len(key) < keyBytes {
		return Cipher{}, fmt.Errorf("the key has %d bytes, expected %d", len(key), keyBytes)
	}
	block, err := aes.NewCipher(key[:keyBytes])
	if err != nil {
		return Cipher{}, err
	}
	aead, err := cipher.NewGCMWithNonceSize(block, nonceBytes)
	return Cipher{aead, blockBytes}, err
}

// NewReader returns the plaintext of the file called name.
func (c Cipher) NewReader(name string, stored io.Reader) io.Reader {
	if c.aead == nil {
		return stored
	}
	salt, _, _ := strings.Cut(path.Base(name), ".")
	hash := xxh3.HashString128(salt)
	nonce := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, hash.Hi), hash.Lo)
	return &decryptingReader{Cipher: c, stored: stored, nonce: nonce}
}

type decryptingReader struct {
	Cipher
	stored io.Reader
	// nonce ends with the index of a block.
	nonce      []byte
	blockCount uint32
	buffer     bytes.Buffer
	plaintext  []byte
}

func (r *decryptingReader) Read(output []byte) (int, error) {
	if len(r.plaintext) == 0 {
		block, err := readBlock(r.stored, &r.buffer, r.blockBytes+int64(r.aead.Overhead()))
		if err != nil {
			return 0, err
		} else if len(block) == 0 {
			return 0, io.EOF
		}
		binary.LittleEndian.PutUint32(r.nonce[nonceBytes-4:], r.blockCount)
		if r.plaintext, err = r.aead.Open(block[:0], r.nonce, block, nil); err != nil {
			return 0, newMalformedError("encrypted block %d fails authentication, so it has changed or the key is another backup's", r.blockCount)
		}
		r.blockCount++
	}
	count := copy(output, r.plaintext)
	r.plaintext = r.plaintext[count:]
	return count, nil
}
