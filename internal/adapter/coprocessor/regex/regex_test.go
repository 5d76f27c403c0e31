package regex

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"regexp/syntax"
	"strconv"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/parvane/kvbridge/internal/verify/knownbug"
)

func ignoreWork(int) error { return nil }

func listMatches(t require.TestingT, compiled *Regex, text string) (matches [][]int) {
	require.NoError(t, compiled.VisitMatches([]byte(text), func(match Match) bool {
		start, end, _ := match.GetGroup(0)
		matches = append(matches, []int{start, end})
		return true
	}))
	return matches
}

func TestMatchesEqualPackageRegexpOnASCII(t *testing.T) {
	tokens := strings.Fields(`a b a* b+ .? [ab]{2} (a|ab) (?:b|c)*? \w \W \b ^ $ | (?i:A) [^a]+ (?m:^)`)
	rapid.Check(t, func(t *rapid.T) {
		pattern := strings.Join(rapid.SliceOfN(rapid.SampledFrom(tokens), 1, 5).Draw(t, "tokens"), "")
		compiled, err := Compile(pattern, ignoreWork, ignoreWork)
		require.NoError(t, err)
		for _, text := range rapid.SliceOfN(rapid.StringOf(rapid.RuneFrom([]rune("aabc \n"))), 5, 5).Draw(t, "texts") {
			require.Equal(t, regexp.MustCompile(pattern).FindAllStringIndex(text, -1), listMatches(t, compiled, text))
		}
	})
}

func TestClassesAndBoundariesKnowUnicode(t *testing.T) {
	for pattern, expected := range map[string][][]int{
		`\w+`: {{0, 5}, {6, 8}}, `\d`: {{6, 8}}, `f\b`: nil, `f(?-u:\b)`: {{2, 3}}, `[\pL--\p{ASCII}]`: {{3, 5}}, `(?xi) F É # comment`: {{2, 5}},
	} {
		compiled, err := Compile(pattern, ignoreWork, ignoreWork)
		require.NoError(t, err)
		require.Equal(t, expected, listMatches(t, compiled, "café ٣"), pattern)
	}
}

// The deterministic automaton of this pattern has 2^21 states.
func TestAutomatonStaysWithinItsMemoryBound(t *testing.T) {
	compiled, err := Compile(`1[01]{20}x`, ignoreWork, ignoreWork)
	require.NoError(t, err)
	var text []byte
	for number := range uint64(500) {
		text = strconv.AppendUint(text, number*0x9e3779b97f4a7c15, 2)
	}
	require.Equal(t, [][]int{{len(text), len(text) + 22}}, listMatches(t, compiled, string(text)+"1"+strings.Repeat("0", 20)+"x"))
	require.Less(t, len(compiled.states), maxAutomatonBytes/1000)
}

func TestAlternativesWithCommonPrefixesKeepTheirPriority(t *testing.T) {
	tokens := rapid.SampledFrom(strings.Fields(`a a a b b c [ab] (?i:a) . a? (b) \b (?:ab|a|ac)`))
	branch := rapid.Map(rapid.SliceOfN(tokens, 0, 4), func(parts []string) string { return strings.Join(parts, "") })
	rapid.Check(t, func(t *rapid.T) {
		pattern := strings.Join(rapid.SliceOfN(branch, 2, 8).Draw(t, "branches"), "|")
		compiled, err := Compile(pattern, ignoreWork, ignoreWork)
		require.NoError(t, err)
		const text = "aaabaacabbabcacbaccbbbcbccc Aab Ac"
		// The empty groups keep package regexp from factoring the branches itself.
		expected := regexp.MustCompile(strings.ReplaceAll(pattern, "|", "|()")).FindAllStringIndex(text, -1)
		require.Equal(t, expected, listMatches(t, compiled, text))
	})
}

func generateNumbers(seed uint64, count int) (numbers []string) {
	random := rand.New(rand.NewPCG(seed, 0))
	for range count {
		numbers = append(numbers, fmt.Sprintf("%012d", random.Int64N(1e12)))
	}
	return numbers
}

func TestKeywordListComputesEachTransitionOnce(t *testing.T) {
	reservedBytes, transitionCount := 0, 0
	compiled, err := Compile(strings.Join(generateNumbers(1, 500), "|"),
		func(totalBytes int) error { reservedBytes = totalBytes; return nil }, func(int) error { transitionCount++; return nil })
	require.NoError(t, err)
	compiledBytes, text := reservedBytes, strings.Join(generateNumbers(2, 3000), " ")
	require.Empty(t, listMatches(t, compiled, text))
	transitionCount = 0
	require.Empty(t, listMatches(t, compiled, text))
	require.Zero(t, transitionCount)
	compiled.pending = nil
	compiled.advanceThreads(0, kindNone, ' ', true)
	require.Len(t, compiled.runnable, 10, "threads at the start of the pattern")
	require.LessOrEqual(t, compiled.byteCount, reservedBytes-compiledBytes+maxAutomatonBytes)
}

func TestTransitionDoesNotRunTheInitialThreadsAgain(t *testing.T) {
	var words []string
	for index := range rune(500) {
		words = append(words, string('一'+index)+"x")
	}
	compiled, err := Compile(strings.Join(words, "|"), ignoreWork, ignoreWork)
	require.NoError(t, err)
	require.Empty(t, listMatches(t, compiled, " 一"))
	require.Empty(t, listMatches(t, compiled, " 文"))
	require.Empty(t, listMatches(t, compiled, " 一文"))
	require.Len(t, compiled.runnable, 1, "threads of the only new transition")
}

func TestTransitionsOfChineseKeywordListFitTheCache(t *testing.T) {
	var words []string
	var text []rune
	for first := range rune(100) {
		words = append(words, string('一'+first)+"x")
		for second := range rune(1000) {
			text = append(text, '一'+first, '文'+second)
		}
	}
	transitionCount := 0
	compiled, err := Compile(strings.Join(words, "|"), ignoreWork, func(int) error { transitionCount++; return nil })
	require.NoError(t, err)
	for range 2 {
		transitionCount = 0
		require.Empty(t, listMatches(t, compiled, string(text)))
	}
	var violation error
	if transitionCount > 0 {
		violation = fmt.Errorf("second scan of the text computed %d transitions again", transitionCount)
	}
	knownbug.Expect(t, "REGEXP with thousands of Chinese words is slow", violation)
}

func TestCompileRefusesHugePatterns(t *testing.T) {
	for _, pattern := range []string{"(a{1000}){1000}", "a{4294967295}{4294967295}", strings.Repeat("(", 1e6), strings.Repeat("[", 1e6), strings.Repeat(`\w`, 1e6)} {
		_, err := Compile(pattern, ignoreWork, ignoreWork)
		require.Error(t, err, "%.20s", pattern)
	}
}

func TestNestedGroupsAddNoNodesToARepetition(t *testing.T) {
	parseNested := func(depth int) (*syntax.Regexp, int) {
		p := newParser(strings.Repeat("(?:", depth)+"a"+strings.Repeat(")", depth)+"{300000}", ignoreWork)
		tree, err := p.parsePattern()
		require.NoError(t, err)
		return tree, p.estimateMemory()
	}
	flatTree, flatBytes := parseNested(1)
	nestedTree, nestedBytes := parseNested(200)
	require.True(t, flatTree.Equal(nestedTree))
	require.Greater(t, nestedBytes, flatBytes, "memory reserved for parsing the groups")
}

func TestProgramSizeBoundsTheInstructions(t *testing.T) {
	tokens := rapid.SampledFrom(strings.Fields(`%s (?:%s) (%s) %sa %s| a|%s %s(?:) %s(?i) ^%s (?:%s){3} (?:%s){0} (?:%s){1,3} (?:%s)* (?:%s)+ (?:%s)?`))
	rapid.Check(t, func(t *rapid.T) {
		pattern := ""
		for _, format := range rapid.SliceOfN(tokens, 0, 6).Draw(t, "formats") {
			pattern = fmt.Sprintf(format, pattern)
		}
		p := newParser("(?:"+pattern+"){20}", ignoreWork)
		tree, err := p.parsePattern()
		require.NoError(t, err)
		program, err := compileTree(tree)
		require.NoError(t, err)
		const fixedInstructionCount = 4 // Fail, match and the bounds of group 0.
		require.LessOrEqual(t, len(program.Inst), p.programSize+fixedInstructionCount)
	})
}

func FuzzCompile(f *testing.F) {
	f.Add(`(?i)(?P<n>[a-z&&[^x]]+|\p{Han}{1,2})\b`, "Abc 中文")
	f.Fuzz(func(t *testing.T, pattern, text string) {
		compiled, err := Compile(strings.ToValidUTF8(pattern, ""), ignoreWork, ignoreWork)
		if err == nil && utf8.ValidString(text) && len(compiled.program.Inst) < 1000 {
			isMatch, err := compiled.IsMatch([]byte(text))
			require.NoError(t, err)
			require.Equal(t, isMatch, len(listMatches(t, compiled, text)) > 0)
		}
	})
}
