package expression

import (
	"bytes"
	"compress/zlib"
	"crypto"
	_ "crypto/md5" // These packages register their algorithms with package crypto.
	"crypto/rand"
	_ "crypto/sha1"
	_ "crypto/sha256"
	_ "crypto/sha512"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"hash/crc32"
	"io"

	"github.com/google/uuid"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/deflate"
	"github.com/parvane/kvbridge/internal/adapter/coprocessor/sqltype"
)

const (
	maxRandomBytes = 1024
	// lengthPrefixSize is the size of the uncompressed length at the start of a compressed string.
	lengthPrefixSize = 4
)

var (
	sha2Algorithms = map[int64]crypto.Hash{0: crypto.SHA256, 224: crypto.SHA224, 256: crypto.SHA256, 384: crypto.SHA384, 512: crypto.SHA512}

	errSHA2Length     = sqltype.NewError(sqltype.CodeIncorrectParameters, "Incorrect parameters in the call to native function 'sha2'")
	errPassword       = &sqltype.Error{Code: sqltype.CodeOther, Message: "Warning: Deprecated syntax PASSWORD"}
	errCompressedData = sqltype.NewError(sqltype.CodeZlibData, "ZLIB: Input data corrupted")
	errCompressedSize = sqltype.NewError(sqltype.CodeZlibLength,
		"ZLIB: Not enough room in the output buffer (probably, length of uncompressed data was corrupted)")
)

// addDigests adds hashes, compression and random strings.
func (r registry) addDigests() {
	r.define("CRC32", "string -> int", func(call *Expression, arguments []*value) error {
		return call.setInt64(int64(crc32.ChecksumIEEE(arguments[0].Bytes)))
	})
	for name, algorithm := range map[string]crypto.Hash{"MD5": crypto.MD5, "SHA1": crypto.SHA1} {
		r.define(name, "string -> string", func(call *Expression, arguments []*value) error {
			return call.setBuffer(appendHexDigest(call.buffer, algorithm, arguments[0].Bytes))
		})
	}
	r.define("SHA2", "string int -> string", func(call *Expression, arguments []*value) error {
		algorithm, exists := sha2Algorithms[arguments[1].Int]
		if !exists {
			return call.setNullWithWarning(errSHA2Length)
		}
		return call.setBuffer(appendHexDigest(call.buffer, algorithm, arguments[0].Bytes))
	})
	r.define("Password", "nullable string -> string", func(call *Expression, arguments []*value) error {
		if call.context.AddWarning(errPassword); arguments[0].IsNull || len(arguments[0].Bytes) == 0 {
			return call.setValue(arguments[0])
		}
		return call.setBuffer(appendHexDigest(append(call.buffer, '*'), crypto.SHA1, appendHexDigest(nil, crypto.SHA1, arguments[0].Bytes)))
	})
	r.define("RandomBytes", "int -> string", func(call *Expression, arguments []*value) error {
		if arguments[0].Int < 1 || arguments[0].Int > maxRandomBytes {
			return sqltype.NewOverflowError("length", "random_bytes")
		}
		output := append(call.buffer, make([]byte, arguments[0].Int)...)
		_, _ = rand.Read(output) // It never fails.
		return call.setBuffer(output)
	})
	r.define("UUID", "-> string", func(call *Expression, _ []*value) error { return call.setString(uuid.NewString()) })
	r.defineBuilder("Compress", "string -> string", buildCompression)
	r.define("Uncompress", "string -> string", uncompressString)
	r.define("UncompressedLength", "string -> int", func(call *Expression, arguments []*value) error {
		if data := arguments[0].Bytes; len(data) > lengthPrefixSize {
			return call.setInt64(int64(binary.LittleEndian.Uint32(data)))
		} else if len(data) > 0 {
			call.context.AddWarning(errCompressedData)
		}
		return call.setInt(0)
	})
}

func appendHexDigest(output []byte, algorithm crypto.Hash, data []byte) []byte {
	digest := algorithm.New()
	digest.Write(data)
	return hex.AppendEncode(output, digest.Sum(nil))
}

func buildCompression(call *Expression) (method, error) {
	if err := call.context.ReserveMemory(deflate.EncoderBytes); err != nil {
		return nil, err
	}
	encoder := new(deflate.Encoder)
	return func(call *Expression, arguments []*value) error {
		input := arguments[0].Bytes
		if len(input) == 0 {
			return call.setBytes(nil)
		}
		output, err := encoder.AppendStream(binary.LittleEndian.AppendUint32(call.buffer, uint32(len(input))), input, call.context.ChargeWork)
		if err != nil {
			return err
		}
		if bytes.HasSuffix(output, []byte(" ")) {
			output = append(output, '.') // A CHAR column would drop a trailing space.
		}
		return call.setBuffer(output)
	}, nil
}

// uncompressString allocates for the bytes that it has inflated, not for the declared length.
func uncompressString(call *Expression, arguments []*value) error {
	const readSize = 32 << 10
	data := arguments[0].Bytes
	if len(data) == 0 {
		return call.setBytes(nil)
	}
	reader, readError := zlib.NewReader(bytes.NewReader(data[min(len(data), lengthPrefixSize):]))
	output, isTooLong := call.buffer, false
	for readError == nil {
		var err error
		if output, err = call.growBuffer(output, readSize); err != nil {
			return err
		}
		var byteCount int
		byteCount, readError = reader.Read(output[len(output) : len(output)+readSize])
		if output = output[:len(output)+byteCount]; len(output) > int(binary.LittleEndian.Uint32(data)) {
			output, isTooLong = output[:1], true // The rest is only checked, because corruption has precedence.
		}
		if err = call.context.ChargeWork(byteCount); err != nil {
			return err
		}
	}
	// TiKV accepts a stream that ends early.
	if len(output) == 0 || (!errors.Is(readError, io.EOF) && !errors.Is(readError, io.ErrUnexpectedEOF)) {
		return call.setNullWithWarning(errCompressedData)
	} else if isTooLong {
		return call.setNullWithWarning(errCompressedSize)
	}
	return call.setBuffer(output)
}
