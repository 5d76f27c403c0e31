package initsql

// signaturePatterns maps the name of each SQL function that TiKV evaluates, as
// TiDB spells it in mysql.expr_pushdown_blacklist, to a regular expression that
// matches the whole name of each of its signatures.
var signaturePatterns = map[string]string{
	// Operators and control flow.
	"lt": `LT[A-Z].*`, "le": `LE[A-Z].*`, "gt": `GT.*`, "ge": `GE.*`, "eq": `EQ.*`, "ne": `NE.*`, "nulleq": `NullEQ.*`,
	"in": `In[A-Z].*`, "like": `LikeSig`, "and": `LogicalAnd`, "or": `LogicalOr`, "xor": `LogicalXor`, "not": `UnaryNot.*`,
	"isnull": `.*IsNull`, "istrue": `.*IsTrue`, "istrue_with_null": `.*IsTrueWithNull`, "isfalse": `.*IsFalse.*`,
	"bitand": `BitAndSig`, "bitor": `BitOrSig`, "bitxor": `BitXorSig`, "bitneg": `BitNegSig`,
	"leftshift": `LeftShift`, "rightshift": `RightShift`, "bit_count": `BitCount`,
	"plus": `Plus.*`, "minus": `Minus.*`, "mul": `Multiply.*`, "div": `Divide.*`, "intdiv": `IntDivide.*`,
	"mod": `Mod.*`, "unaryminus": `UnaryMinus.*`, "cast": `Cast.*`,
	"if": `If[^N].*`, "ifnull": `IfNull.*`, "case": `CaseWhen.*`, "coalesce": `Coalesce.*`,
	"greatest": `Greatest.*`, "least": `Least.*`, "interval": `Interval.*`,

	// Mathematics.
	"abs": `Abs.*`, "ceil": `Ceil.*`, "ceiling": `Ceil.*`, "floor": `Floor.*`, "round": `Round.*`, "truncate": `Truncate.*`,
	"log": `Log1Arg|Log2Args`, "ln": `Log1Arg`, "log2": `Log2`, "log10": `Log10`, "exp": `Exp`, "sqrt": `Sqrt`,
	"pow": `Pow`, "power": `Pow`, "pi": `PI`, "sign": `Sign`, "conv": `Conv`, "crc32": `CRC32`, "rand": `Rand|RandWith.*`,
	"sin": `Sin`, "cos": `Cos`, "tan": `Tan`, "cot": `Cot`, "asin": `Asin`, "acos": `Acos`,
	"atan": `Atan.*`, "atan2": `Atan.*`, "degrees": `Degrees`, "radians": `Radians`,

	// Strings.
	"ascii": `ASCII`, "bin": `Bin`, "bit_length": `BitLength`, "length": `Length`, "octet_length": `Length`,
	"char_length": `CharLength.*`, "character_length": `CharLength.*`, "concat": `Concat`, "concat_ws": `ConcatWS`,
	"elt": `Elt`, "field": `Field.*`, "find_in_set": `FindInSet`, "from_base64": `FromBase64`, "to_base64": `ToBase64`,
	"hex": `Hex.*`, "unhex": `UnHex`, "insert_func": `Insert.*`, "instr": `Instr.*`, "locate": `Locate.*`, "position": `Locate.*`,
	"left": `Left(UTF8)?`, "right": `Right(UTF8)?`, "lpad": `Lpad.*`, "rpad": `Rpad.*`,
	"lower": `Lower.*`, "lcase": `Lower.*`, "upper": `Upper.*`, "ucase": `Upper.*`,
	"ltrim": `LTrim`, "rtrim": `RTrim`, "trim": `Trim.*`, "make_set": `MakeSet`, "oct": `Oct.*`, "ord": `Ord`,
	"quote": `Quote`, "repeat": `Repeat`, "replace": `Replace`, "reverse": `Reverse.*`, "space": `Space`, "strcmp": `Strcmp`,
	"substring": `Substring\d.*`, "substr": `Substring\d.*`, "mid": `Substring\d.*`, "substring_index": `SubstringIndex`,
	"to_binary": `ToBinary`, "from_binary": `FromBinary`,
	"regexp": `Regexp(UTF8)?Sig|RegexpLike.*`, "regexp_like": `RegexpLike.*`, "regexp_instr": `RegexpInStr.*`,
	"regexp_replace": `RegexpReplace.*`, "regexp_substr": `RegexpSubstr.*`,

	// Dates and times.
	"date": `Date`, "date_format": `DateFormatSig`, "datediff": `DateDiff`, "timediff": `.*TimeDiff`,
	"hour": `Hour`, "minute": `Minute`, "second": `Second`, "microsecond": `MicroSecond`, "time_to_sec": `TimeToSec`,
	"day": `DayOfMonth`, "dayofmonth": `DayOfMonth`, "dayofweek": `DayOfWeek`, "dayofyear": `DayOfYear`, "dayname": `DayName`,
	"month": `Month`, "monthname": `MonthName`, "quarter": `Quarter`, "year": `Year`, "yearweek": `YearWeek.*`,
	"week": `WeekWith.*`, "weekday": `WeekDay`, "weekofyear": `WeekOfYear`, "last_day": `LastDay`,
	"makedate": `MakeDate`, "maketime": `MakeTime`, "period_add": `PeriodAdd`, "period_diff": `PeriodDiff`,
	"to_days": `ToDays`, "to_seconds": `ToSeconds`, "from_days": `FromDays`, "sysdate": `SysDate.*`,
	"addtime": `Add\w+And.*|AddTime.*`, "subtime": `Sub\w+And.*|SubTime.*`,
	"date_add": `AddDate[DIRS].*`, "adddate": `AddDate[DIRS].*`, "date_sub": `SubDate[DIRS].*`, "subdate": `SubDate[DIRS].*`,

	// JSON and vectors.
	"json_array": `JsonArraySig`, "json_array_append": `JsonArrayAppendSig`, "json_contains": `JsonContainsSig`,
	"json_depth": `JsonDepthSig`, "json_extract": `JsonExtractSig`, "json_insert": `JsonInsertSig`, "json_keys": `JsonKeys.*`,
	"json_length": `JsonLengthSig`, "json_memberof": `JsonMemberOfSig`, "json_merge": `JsonMergeSig`,
	"json_merge_preserve": `JsonMerge(Preserve)?Sig`, "json_merge_patch": `JsonMergePatchSig`,
	"json_object": `JsonObjectSig`, "json_quote": `JsonQuoteSig`, "json_remove": `JsonRemoveSig`,
	"json_replace": `JsonReplaceSig`, "json_set": `JsonSetSig`, "json_type": `JsonTypeSig`,
	"json_unquote": `JsonUnquoteSig`, "json_valid": `JsonValid.*`,
	"vec_as_text": `VecAsTextSig`, "vec_dims": `VecDimsSig`, "vec_l1_distance": `VecL1DistanceSig`,
	"vec_l2_distance": `VecL2DistanceSig`, "vec_l2_norm": `VecL2NormSig`, "vec_cosine_distance": `VecCosineDistanceSig`,
	"vec_negative_inner_product": `VecNegativeInnerProductSig`,

	// Hashes, addresses and others.
	"md5": `MD5`, "sha": `SHA1`, "sha1": `SHA1`, "sha2": `SHA2`, "password_func": `Password`, "password": `Password`,
	"compress": `Compress`, "uncompress": `Uncompress`, "uncompressed_length": `UncompressedLength`,
	"random_bytes": `RandomBytes`, "uuid": `UUID`, "any_value": `.*AnyValue`,
	"inet_aton": `InetAton`, "inet_ntoa": `InetNtoa`, "inet6_aton": `Inet6Aton`, "inet6_ntoa": `Inet6Ntoa`,
	"is_ipv4": `IsIPv4`, "is_ipv4_compat": `IsIPv4Compat`, "is_ipv4_mapped": `IsIPv4Mapped`, "is_ipv6": `IsIPv6`,
}
