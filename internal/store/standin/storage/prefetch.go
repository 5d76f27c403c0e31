package storage

const (
	cacheLineBytes = 64
	// maxPrefetchedValueBytes leaves the rest of a value to the hardware prefetcher.
	maxPrefetchedValueBytes = 512
)

// prefetcher loads the memory that a batch of window operations is about to use.
//
// One operation is a chain of dependent cache misses. The prefetcher follows the
// chains of a batch one link at a time, in loops so short that the processor
// overlaps their misses. It changes no result; see journal/storage-cache-misses.md.
type prefetcher struct {
	// sum consumes the loaded words, so that the compiler keeps the loads.
	sum      uint64
	searches []leafSearch
}

// leafSearch is a binary search for the leaf of prefix among the leafCount leaves from firstLeaf on.
type leafSearch struct {
	prefix               keyPrefix
	firstLeaf, leafCount int
}

// runSearches loads the leaves of p.searches and the bounds that lead to them.
func (p *prefetcher) runSearches(index *keyIndex) {
	sum, searches := p.sum, p.searches
	for isOpen := true; isOpen; {
		for position := range searches {
			search := &searches[position]
			bound := &index.lowerBounds[search.firstLeaf+search.leafCount/2]
			sum += bound[0] + bound[len(bound)-1]
		}
		isOpen = false
		for position := range searches {
			search := &searches[position]
			half := search.leafCount / 2
			if index.lowerBounds[search.firstLeaf+half].compare(&search.prefix) <= 0 {
				search.firstLeaf += half
			}
			search.leafCount -= half
			isOpen = isOpen || search.leafCount > 1
		}
	}
	for position := range searches {
		node := index.leaves[searches[position].firstLeaf]
		sum += uint64(node.count) + uint64(node.recordIDs[leafCapacity-1])
		for slot := 0; slot < leafCapacity; slot += cacheLineBytes / 4 {
			sum += node.abbreviations[slot] + node.abbreviations[slot+cacheLineBytes/8] + uint64(node.recordIDs[slot])
		}
	}
	p.sum, p.searches = sum, searches[:0]
}

// prefetchMutations prepares for generation.add. Only the writer of target may call it.
func (p *prefetcher) prefetchMutations(target *generation, mutations []decodedMutation) {
	sum := p.sum
	for index := range mutations {
		sum += target.getHomeSlot(mutations[index].hash)
	}
	var buffer [mutationsPerLock]uint32
	firstIDs := buffer[:0]
	for index := range mutations {
		mutation := &mutations[index]
		if slot := target.getHomeSlot(mutation.hash); slot != 0 && slot>>32 == mutation.hash>>32 {
			firstIDs = append(firstIDs, uint32(slot)-1)
		} else if leafCount := len(target.keys.leaves); leafCount > 0 {
			p.searches = append(p.searches, leafSearch{prefix: newKeyPrefix(mutation.Key), leafCount: leafCount})
		}
	}
	p.sum = sum
	p.prefetchKeys(target, firstIDs)
	p.runSearches(&target.keys)
}

func (p *prefetcher) prefetchKeys(source *generation, recordIDs []uint32) {
	sum := p.sum
	for _, recordID := range recordIDs {
		sum += uint64(source.records[recordID].offset)
	}
	for _, recordID := range recordIDs {
		if key := source.getKey(recordID); len(key) > 0 {
			sum += uint64(key[0] + key[len(key)-1])
		}
	}
	p.sum = sum
}

// prefetchPairs loads keys of a sealed generation with their newest values.
func (p *prefetcher) prefetchPairs(source *generation, firstIDs []uint32) {
	p.prefetchKeys(source, firstIDs)
	sum := p.sum
	for _, firstID := range firstIDs {
		sum += uint64(source.records[source.records[firstID].newestID].offset)
	}
	for _, firstID := range firstIDs {
		value := source.getValue(source.records[firstID].newestID)
		for offset := 0; offset < min(len(value), maxPrefetchedValueBytes); offset += cacheLineBytes {
			sum += uint64(value[offset])
		}
	}
	p.sum = sum
}
