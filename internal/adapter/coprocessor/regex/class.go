package regex

import (
	"cmp"
	"maps"
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
	"sync"
	"unicode"
)

// characterClass is a set of code points, as ascending and disjoint inclusive ranges.
type characterClass [][2]rune

// normalize sorts and joins ranges in place.
func (c characterClass) normalize() characterClass {
	slices.SortFunc(c, func(left, right [2]rune) int { return cmp.Compare(left[0], right[0]) })
	joined := c[:0]
	for _, bounds := range c {
		if last := len(joined) - 1; last >= 0 && bounds[0] <= joined[last][1]+1 {
			joined[last][1] = max(joined[last][1], bounds[1])
		} else {
			joined = append(joined, bounds)
		}
	}
	return joined
}

func (c characterClass) unite(other characterClass) characterClass {
	return slices.Concat(c, other).normalize()
}

func (c characterClass) negate() (complement characterClass) {
	var next rune
	for _, bounds := range c {
		if bounds[0] > next {
			complement = append(complement, [2]rune{next, bounds[0] - 1})
		}
		next = bounds[1] + 1
	}
	if next <= unicode.MaxRune {
		complement = append(complement, [2]rune{next, unicode.MaxRune})
	}
	return complement
}

func (c characterClass) subtract(other characterClass) characterClass {
	return c.negate().unite(other).negate()
}

// getCasedCharacters returns the ascending code points that have another case.
var getCasedCharacters = sync.OnceValue(func() (characters []rune) {
	for character := range rune(unicode.CaseRanges[len(unicode.CaseRanges)-1].Hi + 1) {
		if unicode.SimpleFold(character) != character {
			characters = append(characters, character)
		}
	}
	return characters
})

// foldCase adds the other cases of each member, among the code points up to maxCharacter.
func (c characterClass) foldCase(maxCharacter rune) characterClass {
	folded, cased := slices.Clone(c), getCasedCharacters()
	for _, bounds := range c {
		index, _ := slices.BinarySearch(cased, bounds[0])
		for ; index < len(cased) && cased[index] <= min(bounds[1], maxCharacter); index++ {
			for other := unicode.SimpleFold(cased[index]); other != cased[index]; other = unicode.SimpleFold(other) {
				if other <= maxCharacter && (other < bounds[0] || other > bounds[1]) {
					folded = append(folded, [2]rune{other, other})
				}
			}
		}
	}
	return folded.normalize()
}

func convertTables(tables ...*unicode.RangeTable) (class characterClass) {
	addRange := func(first, last, stride rune) {
		for ; stride > 1 && first < last; first += stride {
			class = append(class, [2]rune{first, first})
		}
		class = append(class, [2]rune{first, last})
	}
	for _, table := range tables {
		for _, bounds := range table.R16 {
			addRange(rune(bounds.Lo), rune(bounds.Hi), rune(bounds.Stride))
		}
		for _, bounds := range table.R32 {
			addRange(rune(bounds.Lo), rune(bounds.Hi), rune(bounds.Stride))
		}
	}
	return class.normalize()
}

var (
	alphabeticTables = []*unicode.RangeTable{unicode.L, unicode.Nl, unicode.Other_Alphabetic}
	wordTables       = append([]*unicode.RangeTable{unicode.M, unicode.Nd, unicode.Pc, unicode.Join_Control}, alphabeticTables...)
	getPerlClasses   = sync.OnceValue(func() map[rune]characterClass {
		return map[rune]characterClass{'d': convertTables(unicode.Nd), 's': convertTables(unicode.White_Space), 'w': convertTables(wordTables...)}
	})
	asciiPerlClassNames   = map[rune]string{'d': "digit", 's': "space", 'w': "word"}
	ignoredNameCharacters = regexp.MustCompile(`[-_ [:^ascii:]]`)
)

func normalizeName(name string) string {
	return strings.ToLower(ignoredNameCharacters.ReplaceAllString(name, ""))
}

// scriptCodes has the ISO 15924 code of each script.
const scriptCodes = `
Adlm=Adlam Aghb=Caucasian_Albanian Arab=Arabic Armi=Imperial_Aramaic Armn=Armenian Avst=Avestan Bali=Balinese Bamu=Bamum
Bass=Bassa_Vah Batk=Batak Beng=Bengali Bhks=Bhaiksuki Bopo=Bopomofo Brah=Brahmi Brai=Braille Bugi=Buginese Buhd=Buhid Cakm=Chakma
Cans=Canadian_Aboriginal Cari=Carian Cher=Cherokee Chrs=Chorasmian Copt=Coptic Cpmn=Cypro_Minoan Cprt=Cypriot Cyrl=Cyrillic
Deva=Devanagari Diak=Dives_Akuru Dogr=Dogra Dsrt=Deseret Dupl=Duployan Egyp=Egyptian_Hieroglyphs Elba=Elbasan Elym=Elymaic
Ethi=Ethiopic Geor=Georgian Glag=Glagolitic Gong=Gunjala_Gondi Gonm=Masaram_Gondi Goth=Gothic Gran=Grantha Grek=Greek
Gujr=Gujarati Guru=Gurmukhi Hang=Hangul Hani=Han Hano=Hanunoo Hatr=Hatran Hebr=Hebrew Hira=Hiragana Hluw=Anatolian_Hieroglyphs
Hmng=Pahawh_Hmong Hmnp=Nyiakeng_Puachue_Hmong Hung=Old_Hungarian Ital=Old_Italic Java=Javanese Kali=Kayah_Li Kana=Katakana
Khar=Kharoshthi Khmr=Khmer Khoj=Khojki Kits=Khitan_Small_Script Knda=Kannada Kthi=Kaithi Lana=Tai_Tham Laoo=Lao Latn=Latin
Lepc=Lepcha Limb=Limbu Lina=Linear_A Linb=Linear_B Lyci=Lycian Lydi=Lydian Mahj=Mahajani Maka=Makasar Mand=Mandaic Mani=Manichaean
Marc=Marchen Medf=Medefaidrin Mend=Mende_Kikakui Merc=Meroitic_Cursive Mero=Meroitic_Hieroglyphs Mlym=Malayalam Mong=Mongolian
Mroo=Mro Mtei=Meetei_Mayek Mult=Multani Mymr=Myanmar Nand=Nandinagari Narb=Old_North_Arabian Nbat=Nabataean Nkoo=Nko Nshu=Nushu
Ogam=Ogham Olck=Ol_Chiki Orkh=Old_Turkic Orya=Oriya Osge=Osage Osma=Osmanya Ougr=Old_Uyghur Palm=Palmyrene Pauc=Pau_Cin_Hau
Perm=Old_Permic Phag=Phags_Pa Phli=Inscriptional_Pahlavi Phlp=Psalter_Pahlavi Phnx=Phoenician Plrd=Miao
Prti=Inscriptional_Parthian Rjng=Rejang Rohg=Hanifi_Rohingya Runr=Runic Samr=Samaritan Sarb=Old_South_Arabian Saur=Saurashtra
Sgnw=SignWriting Shaw=Shavian Shrd=Sharada Sidd=Siddham Sind=Khudawadi Sinh=Sinhala Sogd=Sogdian Sogo=Old_Sogdian
Sora=Sora_Sompeng Soyo=Soyombo Sund=Sundanese Sylo=Syloti_Nagri Syrc=Syriac Tagb=Tagbanwa Takr=Takri Tale=Tai_Le Talu=New_Tai_Lue
Taml=Tamil Tang=Tangut Tavt=Tai_Viet Telu=Telugu Tfng=Tifinagh Tglg=Tagalog Thaa=Thaana Tibt=Tibetan Tirh=Tirhuta Tnsa=Tangsa
Ugar=Ugaritic Vaii=Vai Vith=Vithkuqi Wara=Warang_Citi Wcho=Wancho Xpeo=Old_Persian Xsux=Cuneiform Yezi=Yezidi Yiii=Yi
Zanb=Zanabazar_Square Zinh=Inherited Zyyy=Common`

// getUnicodeClasses returns the general categories, scripts and binary properties by normalized name.
var getUnicodeClasses = sync.OnceValue(func() map[string]characterClass {
	classes := map[string]characterClass{
		"any": {{0, unicode.MaxRune}}, "ascii": {{0, unicode.MaxASCII}}, "assigned": convertTables(unicode.Cn).negate(),
		"alphabetic": convertTables(alphabeticTables...), "math": convertTables(unicode.Sm, unicode.Other_Math),
		"lowercase": convertTables(unicode.Ll, unicode.Other_Lowercase), "uppercase": convertTables(unicode.Lu, unicode.Other_Uppercase),
	}
	for _, tables := range []map[string]*unicode.RangeTable{unicode.Categories, unicode.Scripts, unicode.Properties} {
		for name, table := range tables {
			classes[normalizeName(name)] = convertTables(table)
		}
	}
	aliases := map[string]string{"alpha": "alphabetic", "lower": "lowercase", "upper": "uppercase", "space": "whitespace"}
	maps.Copy(aliases, unicode.CategoryAliases)
	for pair := range strings.FieldsSeq(scriptCodes) {
		code, name, _ := strings.Cut(pair, "=")
		aliases[code] = name
	}
	for alias, name := range aliases {
		classes[normalizeName(alias)] = classes[normalizeName(name)]
	}
	return classes
})

// lookupASCIIClass returns a class such as [:alpha:].
func lookupASCIIClass(name string) (class characterClass, exists bool) {
	parsed, err := syntax.Parse("[[:"+name+":]]", syntax.Perl)
	if err != nil {
		return nil, false
	}
	for bounds := range slices.Chunk(parsed.Rune, 2) {
		class = append(class, [2]rune(bounds))
	}
	return class, true
}
