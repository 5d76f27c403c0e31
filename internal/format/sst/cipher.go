package sst

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"fmt"
	"math/bits"

	brpb "github.com/pingcap/kvproto/pkg/brpb"
	"github.com/pingcap/kvproto/pkg/encryptionpb"

	"github.com/parvane/kvbridge/internal/format/sst/blocktable"
)

// IVBytes is the length of a file's initialization vector.
const IVBytes = aes.BlockSize

var keyBytesByMethod = map[encryptionpb.EncryptionMethod]int{
	encryptionpb.EncryptionMethod_AES128_CTR: 16, encryptionpb.EncryptionMethod_AES192_CTR: 24, encryptionpb.EncryptionMethod_AES256_CTR: 32,
}

// Cipher encrypts whole files with AES in counter mode. The zero value leaves them as they are.
type Cipher struct {
	block cipher.Block
}

// NewCipher takes the cipher of a request, or nil.
func NewCipher(info *brpb.CipherInfo) (Cipher, error) {
	if info == nil || info.CipherType == encryptionpb.EncryptionMethod_PLAINTEXT {
		return Cipher{}, nil
	}
	if keyBytes, isSupported := keyBytesByMethod[info.CipherType]; !isSupported {
		return Cipher{}, fmt.Errorf("%w: cipher_type %v, expected PLAINTEXT or AES", blocktable.ErrUnsupported, info.CipherType)
	} else if len(info.CipherKey) != keyBytes {
		return Cipher{}, fmt.Errorf("cipher_key has %d bytes, and %v needs %d", len(info.CipherKey), info.CipherType, keyBytes)
	}
	block, err := aes.NewCipher(info.CipherKey)
	return Cipher{block}, err
}

// IsEnabled reports whether Apply changes data.
func (c Cipher) IsEnabled() bool {
	return c.block != nil
}

// Apply encrypts or decrypts, in place, the data at offset of a file.
func (c Cipher) Apply(iv [IVBytes]byte, data []byte, offset uint64) {
	if c.block == nil {
		return
	}
	low, carry := bits.Add64(binary.BigEndian.Uint64(iv[8:]), offset/aes.BlockSize, 0)
	binary.BigEndian.PutUint64(iv[:8], binary.BigEndian.Uint64(iv[:8])+carry)
	binary.BigEndian.PutUint64(iv[8:], low)
	stream, skipped := cipher.NewCTR(c.block, iv[:]), make([]byte, offset%aes.BlockSize)
	stream.XORKeyStream(skipped, skipped)
	stream.XORKeyStream(data, data)
}
