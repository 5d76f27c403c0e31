package history

import (
	"cmp"
	"maps"
	"slices"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

// This file checks a round without the reference model: the stored commit records
// must agree with what each client was told, and every read with those records.

// checkTransactions checks atomicity, durability and snapshot isolation.
func checkTransactions(r *round) (failures []error) {
	for _, key := range r.keys {
		for index, v := range r.versions[key] {
			if err := r.checkVersion(key, index, v); err != nil {
				failures = append(failures, err)
			}
		}
	}
	if len(failures) > 0 {
		return failures // the reads cannot be judged against these records
	}
	for _, startTS := range slices.Sorted(maps.Keys(r.transactions)) {
		t := r.transactions[startTS]
		for _, err := range []error{r.checkOutcome(t), r.checkReads(t)} {
			if err != nil {
				failures = append(failures, err)
			}
		}
	}
	return failures
}

// checkVersion checks that a transaction wrote v, and that it overwrote no concurrent write.
func (r *round) checkVersion(key string, index int, v version) error {
	t := r.transactions[v.startTS]
	if t == nil {
		return newViolation(FinalState, "key %s has a version of the unknown transaction %d", key, v.startTS)
	}
	if value, isWritten := t.writes[key]; !isWritten || (value == "") != (v.kind == kvrpcpb.Op_Del) {
		return newViolation(FinalState, "key %s has a %v that transaction %d did not write", key, v.kind, v.startTS)
	}
	visibleTS := max(t.startTS, t.lockTimestamps[key])
	if v.commitTS <= visibleTS {
		return newViolation(TimestampOrder, "transaction %d saw key %s at %d and committed at %d", v.startTS, key, visibleTS, v.commitTS)
	}
	if index > 0 && r.versions[key][index-1].commitTS > visibleTS {
		return newViolation(WriteConflict, "transaction %d saw key %s at %d and overwrote the commit at %d",
			v.startTS, key, visibleTS, r.versions[key][index-1].commitTS)
	}
	return nil
}

// findCommitTS returns the commit timestamp of the transaction's version of key, or 0.
func (r *round) findCommitTS(key string, startTS uint64) uint64 {
	for _, v := range r.versions[key] {
		if v.startTS == startTS {
			return v.commitTS
		}
	}
	return 0
}

// getStoredCommitTS returns the timestamp at which the records show t as committed, or 0.
func (r *round) getStoredCommitTS(t *transactionRecord) (commitTS uint64) {
	for key := range t.writes {
		commitTS = max(commitTS, r.findCommitTS(key, t.startTS))
	}
	return commitTS
}

func (r *round) checkOutcome(t *transactionRecord) error {
	commitTS := r.getStoredCommitTS(t)
	for key := range t.writes {
		actual := r.findCommitTS(key, t.startTS)
		switch {
		case t.outcome == committed && actual != t.commitTS && !r.isRepeatOfOnePhaseCommit(t.startTS, actual, t.commitTS):
			return newViolation(Durability, "transaction %d was acknowledged at %d, but key %s has commit timestamp %d", t.startTS, t.commitTS, key, actual)
		case t.outcome == aborted && actual != 0:
			return newViolation(FinalState, "transaction %d failed with %q, but key %s is committed at %d", t.startTS, t.errorText, key, actual)
		case actual != commitTS:
			return newViolation(FinalState, "transaction %d is committed at %d, but key %s has commit timestamp %d", t.startTS, commitTS, key, actual)
		}
	}
	return nil
}

// isRepeatOfOnePhaseCommit reports whether a commit at laterTS can repeat a one-phase commit at storedTS.
//
// If the reply to a one-phase commit is lost and its region splits, client-go starts
// again with two phases. TiKV acknowledges both without a change and without the stored
// timestamp, so the client believes in a later one. Reads are judged by the stored one.
func (r *round) isRepeatOfOnePhaseCommit(startTS, storedTS, laterTS uint64) bool {
	return storedTS != 0 && storedTS < laterTS && slices.ContainsFunc(r.commands, func(c *command) bool {
		request, _ := c.request.(*kvrpcpb.PrewriteRequest)
		response, isAnswered := c.response.(*kvrpcpb.PrewriteResponse)
		return request.GetStartVersion() == startTS && request.TryOnePc &&
			(!isAnswered || response.OnePcCommitTs == storedTS)
	})
}

func (r *round) getValueAt(key string, timestamp uint64) (value string) {
	for _, v := range r.versions[key] {
		if v.commitTS <= timestamp {
			value = r.transactions[v.startTS].writes[key]
		}
	}
	return value
}

func (r *round) checkReads(t *transactionRecord) error {
	for _, observed := range t.reads {
		if expected := r.getValueAt(observed.key, observed.timestamp); observed.value != expected {
			return newViolation(SnapshotRead, "the read of key %s at %d returned %q, expected %q", observed.key, observed.timestamp, observed.value, expected)
		}
	}
	commitTS := cmp.Or(r.getStoredCommitTS(t), r.findCommitTSOfLocks(t))
	for _, key := range t.absentKeys {
		if value := r.getValueAt(key, t.startTS); commitTS != 0 && value != "" {
			return newViolation(WriteConflict, "transaction %d inserted key %s, which had the value %q, and committed at %d", t.startTS, key, value, commitTS)
		}
	}
	for _, observed := range t.lockedValues {
		if commitTS == 0 {
			break
		}
		if expected := r.getValueAt(observed.key, commitTS-1); observed.value != expected {
			return newViolation(WriteConflict, "transaction %d locked key %s with value %q, but it was %q before the commit at %d",
				t.startTS, observed.key, observed.value, expected, commitTS)
		}
	}
	return nil
}

// findCommitTSOfLocks returns the commit timestamp of a transaction that only locked keys, or 0.
func (r *round) findCommitTSOfLocks(t *transactionRecord) uint64 {
	if t.protocol != "1pc" && r.isRepeatOfOnePhaseCommit(t.startTS, r.lockCommits[t.startTS], t.commitTS) {
		return r.lockCommits[t.startTS]
	}
	return t.commitTS
}

// checkFinalStates checks that all answers about one transaction, and its records, name the same final state.
func checkFinalStates(r *round) (failures []error) {
	states := map[uint64]uint64{}
	for startTS, t := range r.transactions {
		if len(t.writes) > 0 {
			states[startTS] = r.getStoredCommitTS(t)
		} else if commitTS := r.lockCommits[startTS]; commitTS != 0 {
			states[startTS] = commitTS
		}
	}
	for _, c := range r.commands {
		commitTS, isFinal := c.getFinalState()
		if !isFinal {
			continue
		}
		_, startTS, _ := describeRequest(c.request)
		if expected, isKnown := states[startTS]; !isKnown {
			states[startTS] = commitTS
		} else if commitTS != expected && !r.isRepeatedCommit(c, expected) {
			failures = append(failures, newViolation(FinalState, "transaction %d has commit timestamp %d (0 is a rollback), but: %s", startTS, expected, c.format()))
		}
	}
	return failures
}

// isRepeatedCommit reports whether c is a Commit that can follow the one at storedTS. Its success repeats
// its own timestamp, which is lower if a reader made the client choose another while c was delayed.
func (r *round) isRepeatedCommit(c *command, storedTS uint64) bool {
	request, isCommit := c.request.(*kvrpcpb.CommitRequest)
	return isCommit && (c.isDelayed && request.CommitVersion < storedTS || r.isRepeatOfOnePhaseCommit(request.StartVersion, storedTS, request.CommitVersion))
}

// getFinalState returns the commit timestamp, or 0 for a rollback, if the response states one.
func (c *command) getFinalState() (commitTS uint64, isFinal bool) {
	if c.isRefused {
		return 0, false
	}
	switch response := c.response.(type) {
	case *kvrpcpb.PrewriteResponse:
		return response.OnePcCommitTs, response.OnePcCommitTs != 0
	case *kvrpcpb.CommitResponse:
		return c.request.(*kvrpcpb.CommitRequest).CommitVersion, response.Error == nil
	case *kvrpcpb.BatchRollbackResponse:
		return 0, response.Error == nil
	case *kvrpcpb.CheckSecondaryLocksResponse:
		return response.CommitTs, response.Error == nil && len(response.Locks) == 0
	case *kvrpcpb.CheckTxnStatusResponse:
		isRolledBack := response.Action == kvrpcpb.Action_TTLExpireRollback || response.Action == kvrpcpb.Action_LockNotExistRollback ||
			response.Action == kvrpcpb.Action_NoAction && response.LockInfo == nil
		return response.CommitVersion, response.Error == nil && (isRolledBack || response.CommitVersion != 0)
	}
	return 0, false
}
