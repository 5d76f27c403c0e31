package topology

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/parvane/kvbridge/internal/base/binaryreader"
	"github.com/parvane/kvbridge/internal/format/mvcc"
)

// formatVersion is the first byte of every record but the header, whose first byte is
// its requiredFormat. A release that does not know that format cannot read the
// topology, and so can neither register nor route.
const formatVersion = 1

// SupportedFormat is the newest cluster format that this release reads and writes.
const SupportedFormat = mvcc.FormatVersion4

var (
	// ErrCorrupt means that a topology record cannot be decoded.
	ErrCorrupt = errors.New("topology record is corrupt")
	// ErrNewerFormat means that a newer release wrote a topology record.
	ErrNewerFormat = errors.New("topology record has a newer format")
)

// header is the part of the topology that belongs to no region or adapter.
type header struct {
	// sequence counts the changes; 0 is the empty store.
	sequence uint64
	// lastID is the highest store, region, peer or incarnation id in use.
	lastID             uint64
	isSchedulingPaused bool
	// clusterFormat is the format in which adapters write, and requiredFormat the one that a
	// release needs to read the topology. The second is greater during a migration.
	clusterFormat, requiredFormat uint8
}

// delta is the stored form of a Change. It holds whole records, so applying it
// to a state that already includes it does no harm.
type delta struct {
	// token is random, and tells a writer whether a sequence number is its own.
	token            uint64
	header           header
	adapters         []*Adapter
	regions          []*Region
	deletedRegionIDs []uint64
}

func appendNumbers(buffer []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		buffer = binary.AppendUvarint(buffer, number)
	}
	return buffer
}

func encodeBool(value bool) uint64 {
	if value {
		return 1
	}
	return 0
}

func encodeHeader(h header) []byte {
	buffer := appendNumbers([]byte{h.requiredFormat}, h.sequence, h.lastID, encodeBool(h.isSchedulingPaused))
	if h.clusterFormat < h.requiredFormat {
		buffer = append(buffer, h.clusterFormat)
	}
	return buffer
}

func encodeRegion(r *Region) []byte {
	buffer := append(make([]byte, 0, 64+len(r.StartKey)+len(r.EndKey)), formatVersion)
	buffer = appendNumbers(buffer, r.ID, r.Version, r.ConfVersion, r.Term, r.OwnerStoreID, r.OwnerSequence,
		encodeBool(r.IsInFlashback), r.FlashbackStartTS, uint64(len(r.Peers)))
	for _, peer := range r.Peers {
		buffer = appendNumbers(buffer, peer.ID, peer.StoreID)
	}
	return binaryreader.AppendPrefixed(binaryreader.AppendPrefixed(buffer, r.StartKey), r.EndKey)
}

// storedAdapter has the fields that only releases of format 2 write.
type storedAdapter struct {
	Adapter
	// AdvertisedAddress, unless empty, replaces Address.
	AdvertisedAddress string `json:"advertised_address"`
	// MinUncollectedSafePoint exceeds each safe point at which the adapter may have
	// collected the records at the safe point itself. 0 means unknown.
	MinUncollectedSafePoint uint64 `json:"min_uncollected_safe_point"`
}

func encodeAdapter(a *Adapter) []byte {
	// Adapter holds only types that always marshal.
	text, _ := json.Marshal(a)
	return binaryreader.AppendPrefixed([]byte{formatVersion}, text)
}

func encodeDelta(d *delta) []byte {
	buffer := binaryreader.AppendPrefixed(appendNumbers([]byte{formatVersion}, d.token), encodeHeader(d.header))
	buffer = appendNumbers(buffer, uint64(len(d.adapters)))
	for _, adapter := range d.adapters {
		buffer = binaryreader.AppendPrefixed(buffer, encodeAdapter(adapter))
	}
	buffer = appendNumbers(buffer, uint64(len(d.regions)))
	for _, region := range d.regions {
		buffer = binaryreader.AppendPrefixed(buffer, encodeRegion(region))
	}
	return appendNumbers(appendNumbers(buffer, uint64(len(d.deletedRegionIDs))), d.deletedRegionIDs...)
}

// decoder reads one record. After the first error every read returns zero.
type decoder struct {
	binaryreader.Reader
	// cause is the first error, unless that was a truncated field.
	cause error
}

func newDecoder(value []byte) decoder {
	d := decoder{Reader: binaryreader.Reader{Rest: value}}
	switch {
	case len(value) == 0 || value[0] == 0:
		d.recordError(fmt.Errorf("%w: no format version", ErrCorrupt))
	case d.ReadUint8() > SupportedFormat:
		d.recordError(fmt.Errorf("%w: version %d, this release reads version %d", ErrNewerFormat, value[0], SupportedFormat))
	}
	return d
}

func (d *decoder) recordError(err error) {
	if !d.IsInvalid && err != nil {
		d.Fail()
		d.cause = err
	}
}

// readBytes returns a slice of the input, or nil if the field is empty.
func (d *decoder) readBytes() []byte {
	if value := d.ReadPrefixed(); len(value) > 0 {
		return value
	}
	return nil
}

func (d *decoder) getError() error {
	if d.IsInvalid && d.cause == nil {
		return fmt.Errorf("%w: truncated record", ErrCorrupt)
	}
	return d.cause
}

func (d *decoder) checkEnd() error {
	if len(d.Rest) > 0 {
		d.recordError(fmt.Errorf("%w: %d trailing bytes", ErrCorrupt, len(d.Rest)))
	}
	return d.getError()
}

func decodeHeader(value []byte) (header, error) {
	d := newDecoder(value)
	h := header{sequence: d.ReadUvarint(), lastID: d.ReadUvarint(), isSchedulingPaused: d.ReadUvarint() != 0}
	if !d.IsInvalid {
		h.clusterFormat, h.requiredFormat = value[0], value[0]
	}
	if len(d.Rest) > 0 && d.Rest[0] < h.requiredFormat {
		h.clusterFormat = d.ReadUint8()
	}
	return h, d.checkEnd()
}

func decodeRegion(value []byte) (*Region, error) {
	value, isCompact := bytes.CutPrefix(value, []byte{compactRecordMarker})
	d := newDecoder(value)
	// Every node holds every region, and the collector's work follows the object count.
	record := new(struct {
		Region
		peers [PeerCount]Peer
	})
	r := &record.Region
	*r = Region{
		ID: d.ReadUvarint(), Version: d.ReadUvarint(), ConfVersion: d.ReadUvarint(), Term: d.ReadUvarint(),
		OwnerStoreID: d.ReadUvarint(), OwnerSequence: d.ReadUvarint(),
		IsInFlashback: d.ReadUvarint() != 0, FlashbackStartTS: d.ReadUvarint(),
	}
	r.Peers = record.peers[:0]
	for range d.ReadCount() {
		r.Peers = append(r.Peers, Peer{ID: d.ReadUvarint(), StoreID: d.ReadUvarint()})
	}
	// The keys are copied so that a region does not retain a whole read result.
	start, end := d.readBytes(), d.readBytes()
	if isCompact {
		start, end = EncodeKey(start), EncodeKey(end)
	}
	keys := slices.Concat(start, end)
	if len(start) > 0 {
		r.StartKey = slices.Clip(keys[:len(start)])
	}
	if len(end) > 0 {
		r.EndKey = slices.Clip(keys[len(start):])
	}
	return r, d.checkEnd()
}

func decodeStoredAdapter(value []byte) (*storedAdapter, error) {
	d := newDecoder(value)
	stored := &storedAdapter{}
	if err := json.Unmarshal(d.readBytes(), stored); err != nil {
		d.recordError(fmt.Errorf("%w: %w", ErrCorrupt, err))
	}
	return stored, d.checkEnd()
}

func decodeAdapter(value []byte) (*Adapter, error) {
	stored, err := decodeStoredAdapter(value)
	stored.Address = cmp.Or(stored.AdvertisedAddress, stored.Address)
	return &stored.Adapter, err
}

func decodeDelta(value []byte) (*delta, error) {
	d := newDecoder(value)
	result := &delta{token: d.ReadUvarint()}
	var err error
	result.header, err = decodeHeader(d.readBytes())
	d.recordError(err)
	result.adapters = decodeRecords(&d, decodeAdapter)
	result.regions = decodeRecords(&d, decodeRegion)
	for range d.ReadCount() {
		result.deletedRegionIDs = append(result.deletedRegionIDs, d.ReadUvarint())
	}
	return result, d.checkEnd()
}

func decodeRecords[T any](d *decoder, decode func([]byte) (T, error)) []T {
	var records []T
	for count := d.ReadCount(); count > 0 && !d.IsInvalid; count-- {
		record, err := decode(d.readBytes())
		d.recordError(err)
		records = append(records, record)
	}
	return records
}
