package mvcc

import "github.com/parvane/kvbridge/internal/store/kv"

// versionSearch is the progress of LoadVersions for one key, and then its result.
type versionSearch struct {
	state *KeyState
	ts    uint64
	// maxTS bounds the records that are not searched yet.
	maxTS uint64
	page  *historyPage
	// defersArchive means that the round which reads page omits the next archived record.
	defersArchive bool
	isFinished    bool
	version       *Record
}

// VersionFilter reports whether a read must skip a version of key.
type VersionFilter func(key []byte, version *Record) bool

// NeedsHistory reports whether the head lacks the version at ts.
func (k *KeyState) NeedsHistory(ts uint64) bool {
	return k.head.Version != nil && k.head.Version.CommitTS > ts
}

// LoadVersions makes GetVersion(ts) need no store read for the states, whose heads must be set. Each
// round serves all keys that are still unresolved. isHidden may be nil.
func LoadVersions(store StoreReader, states []*KeyState, ts uint64, isHidden VersionFilter) error {
	if isHidden == nil {
		isHidden = func([]byte, *Record) bool { return false }
	}
	var searches []*versionSearch
	for _, state := range states {
		if newest := state.head.Version; newest != nil && !state.search.isResultFor(ts) && (newest.CommitTS > ts || isHidden(state.Key, newest)) {
			state.search = &versionSearch{state: state, ts: ts, maxTS: min(ts, newest.CommitTS-1)}
			searches = append(searches, state.search)
		}
	}
	for limit := 1; len(searches) > 0; limit = min(8*limit, maxHistoryPageRecords) {
		read := historyRead{isCoalesced: true}
		for _, search := range searches {
			search.addQueries(&read, limit)
		}
		if err := read.run(store); err != nil {
			return err
		}
		unfinished := searches[:0]
		for _, search := range searches {
			if search.consumeResults(isHidden); !search.isFinished {
				unfinished = append(unfinished, search)
			}
		}
		searches = unfinished
	}
	return nil
}

func (s *versionSearch) isResultFor(ts uint64) bool {
	return s != nil && s.isFinished && s.ts == ts
}

// findPointer returns the next archived record, and the lowest timestamp above it.
func (s *versionSearch) findPointer() (p archivePointer, minTS uint64, hasPointer bool) {
	if p, hasPointer = s.state.head.pointers.seek(0, s.maxTS); hasPointer {
		minTS = p.commitTS + 1
	}
	return p, minTS, hasPointer
}

func (s *versionSearch) addQueries(read *historyRead, limit int) {
	state, maxTS := s.state, s.maxTS
	p, minTS, hasPointer := s.findPointer()
	if minTS <= maxTS && state.head.history.reaches(minTS) {
		// A head with all its pointers has sent its later Puts to the history table, so the archive is seldom needed.
		if s.defersArchive = hasPointer && state.head.pointers.count() == maxPointerCount; s.defersArchive {
			hasPointer = false
		} else if hasPointer {
			// The records above an archived Put are usually Lock and Rollback records, which are short.
			limit = max(limit, recentHistoryRecords)
		}
		read.add(state.makeHistoryQuery(minTS, maxTS, limit), func(result kv.Result) (err error) {
			s.page, err = decodeHistoryPage(minTS, maxTS, result)
			return err
		})
		// As in setHistory, an archived record must not be older than the page.
		state.archived = nil
	}
	if hasPointer {
		read.addArchived(state, p)
	}
}

func (s *versionSearch) consumeResults(isHidden VersionFilter) {
	state, page := s.state, s.page
	p, minTS, hasPointer := s.findPointer()
	if s.page = nil; page != nil {
		for _, record := range page.records {
			if record.IsVersion() && !isHidden(state.Key, record) {
				s.version, s.isFinished = record, true
				return
			}
		}
		if page.minTS > minTS {
			s.maxTS = page.minTS - 1
			return
		} else if s.defersArchive {
			s.maxTS = p.commitTS
			return
		}
	}
	if record := state.archived[p.commitTS]; hasPointer && record != nil && !isHidden(state.Key, record) {
		s.version = record
	}
	s.isFinished, s.maxTS = s.version != nil || !hasPointer || p.commitTS == 0, p.commitTS-1
}
