package ownership

import (
	"iter"
	"sync/atomic"
)

const regionPageLength = 128

// regionTable maps region ids to regions. Reads take no lock, and the caller
// serializes writes. Ids are allocated in sequence, so a paged array finds one of
// 100,000 regions with one cache miss where a hash trie has about five.
//
// It takes 8 bytes for every regionPageLength allocated ids, and a page while
// that holds a region.
type regionTable struct {
	pages atomic.Pointer[[]atomic.Pointer[regionPage]]
}

type regionPage struct {
	regions [regionPageLength]atomic.Pointer[Region]
}

func (t *regionTable) getPages() []atomic.Pointer[regionPage] {
	if pages := t.pages.Load(); pages != nil {
		return *pages
	}
	return nil
}

func (t *regionTable) getPage(id uint64) *regionPage {
	if pages := t.getPages(); id/regionPageLength < uint64(len(pages)) {
		return pages[id/regionPageLength].Load()
	}
	return nil
}

// get returns the region id, or nil.
func (t *regionTable) get(id uint64) *Region {
	if page := t.getPage(id); page != nil {
		return page.regions[id%regionPageLength].Load()
	}
	return nil
}

func (t *regionTable) put(opened *Region) {
	pages, pageIndex := t.getPages(), opened.ID/regionPageLength
	if pageIndex >= uint64(len(pages)) {
		grown := make([]atomic.Pointer[regionPage], 2*pageIndex+1)
		for index := range pages {
			grown[index].Store(pages[index].Load())
		}
		t.pages.Store(&grown)
		pages = grown
	}
	if pages[pageIndex].Load() == nil {
		pages[pageIndex].Store(new(regionPage))
	}
	pages[pageIndex].Load().regions[opened.ID%regionPageLength].Store(opened)
}

// remove deletes and returns the region id, or returns nil.
func (t *regionTable) remove(id uint64) *Region {
	page := t.getPage(id)
	if page == nil {
		return nil
	}
	removed := page.regions[id%regionPageLength].Swap(nil)
	for index := range page.regions {
		if page.regions[index].Load() != nil {
			return removed
		}
	}
	t.getPages()[id/regionPageLength].Store(nil)
	return removed
}

func (t *regionTable) clear() { t.pages.Store(nil) }

// all yields the regions in id order. It can miss those that change meanwhile.
func (t *regionTable) all() iter.Seq[*Region] {
	return func(yield func(*Region) bool) {
		pages := t.getPages()
		for pageIndex := range pages {
			page := pages[pageIndex].Load()
			for index := 0; page != nil && index < regionPageLength; index++ {
				if opened := page.regions[index].Load(); opened != nil && !yield(opened) {
					return
				}
			}
		}
	}
}
