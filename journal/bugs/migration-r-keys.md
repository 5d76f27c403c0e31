# Keys that start with r stalled follow from TiKV

Found by an independent tester (a model).

**Symptom.** With steady writes to such keys, no key reached the target.

**Cause.** TiKV fails to decode those writes as raw ones and ends the region's subscription, each time before its next resolved timestamp.

**Fix.** If such keys exist and their region stalls, `follow` splits the source at `r` and `s`. Regions inside that span do not hold the resolved timestamp, since every round rereads them.

**Cost.** Two more regions on such a source.

**Test.** `TestWritesToRawPrefixOnTiKVDoNotStallOtherKeys` with a running TiKV, and `TestUnreportedSpanHoldsNoResolvedTimestampOfTiKV`.
