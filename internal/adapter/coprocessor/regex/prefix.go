package regex

import (
	"regexp/syntax"
	"slices"
)

const (
	// maxPrefixLength bounds the recursion of factorBranches.
	maxPrefixLength = 32
	// maxPrefixGroupCount bounds the classes that one branch is compared with.
	maxPrefixGroupCount = 256
	// maxPrefixClassRanges admits a character with its other cases.
	maxPrefixClassRanges = 4
)

// factorPrefixes rewrites ab|cd|ae to a(?:b|e)|cd in the whole tree. A list of
// keywords then has one thread for each distinct prefix, not one for each keyword.
func factorPrefixes(node *syntax.Regexp) {
	for _, child := range node.Sub {
		factorPrefixes(child)
	}
	if node.Op == syntax.OpAlternate {
		node.Sub = factorBranches(node.Sub, maxPrefixLength)
	}
}

// factorBranches takes concatenations. It moves a branch only past those that
// cannot match the same first character, so the priority of matches is unchanged.
func factorBranches(branches []*syntax.Regexp, maxLength int) []*syntax.Regexp {
	if len(branches) < 2 || maxLength == 0 {
		return branches
	}
	// The groups from firstOpenIndex on start with disjoint classes.
	var groups [][]*syntax.Regexp
	firstOpenIndex := 0
	for _, branch := range branches {
		class, openGroups := getFirstClass(branch), groups[firstOpenIndex:]
		index := slices.IndexFunc(openGroups, func(group []*syntax.Regexp) bool { return hasOverlap(getFirstClass(group[0]), class) })
		switch {
		case class == nil:
			firstOpenIndex = len(groups) + 1
		case index >= 0 && slices.Equal(getFirstClass(openGroups[index][0]), class):
			openGroups[index] = append(openGroups[index], branch)
			continue
		case index >= 0 || len(openGroups) == maxPrefixGroupCount:
			firstOpenIndex = len(groups)
		}
		groups = append(groups, []*syntax.Regexp{branch})
	}
	factored := make([]*syntax.Regexp, len(groups))
	for index, group := range groups {
		if factored[index] = group[0]; len(group) == 1 {
			continue
		}
		prefix := group[0].Sub[0]
		for _, branch := range group {
			branch.Sub = branch.Sub[1:]
		}
		suffixes := &syntax.Regexp{Op: syntax.OpAlternate, Sub: factorBranches(group, maxLength-1)}
		factored[index] = &syntax.Regexp{Op: syntax.OpConcat, Sub: []*syntax.Regexp{prefix, suffixes}}
	}
	return factored
}

// getFirstClass returns the bounds of the small class that branch starts with, or nil.
func getFirstClass(branch *syntax.Regexp) []rune {
	if len(branch.Sub) == 0 || branch.Sub[0].Op != syntax.OpCharClass || len(branch.Sub[0].Rune) > 2*maxPrefixClassRanges {
		return nil
	}
	return branch.Sub[0].Rune
}

// hasOverlap takes the first and last code point of each range of two classes.
func hasOverlap(left, right []rune) bool {
	for ; len(left) > 0; left = left[2:] {
		for bounds := right; len(bounds) > 0; bounds = bounds[2:] {
			if left[0] <= bounds[1] && bounds[0] <= left[1] {
				return true
			}
		}
	}
	return false
}
