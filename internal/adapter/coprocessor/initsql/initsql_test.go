package initsql

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/pingcap/tipb/go-tipb"
	"github.com/stretchr/testify/require"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/expression"
)

func TestEverySignatureOfTiKVIsSupportedOrBlocked(t *testing.T) {
	blockedNames := listBlockedNames()
	isBlocked := map[tipb.ScalarFuncSig]bool{}
	for function, pattern := range signaturePatterns {
		signatures := findSignatures(pattern)
		require.NotEmpty(t, signatures, function)
		for _, signature := range signatures {
			isBlocked[signature] = slices.Contains(blockedNames, function) ||
				slices.Contains(blockedNames, function+"."+strings.ToLower(signature.String()))
			require.NotEqual(t, expression.IsSupported(signature), isBlocked[signature], "%s of %s", signature, function)
		}
	}
	content, err := os.ReadFile("testdata/tikv_signatures.txt")
	require.NoError(t, err)
	_, list, _ := strings.Cut(string(content), "\n")
	require.Len(t, strings.Fields(list), 500)
	for name := range strings.FieldsSeq(list) {
		require.Contains(t, isBlocked, tipb.ScalarFuncSig(tipb.ScalarFuncSig_value[name]), "no function covers %s", name)
	}
}

func TestScriptBlocksFunctionsAndSingleSignatures(t *testing.T) {
	script := GenerateScript()
	require.Contains(t, script, "('json_extract', 'tikv', 'kvbridge'),\n")
	require.Contains(t, script, "('eq.eqjson', 'tikv', 'kvbridge'),\n")
	require.NotContains(t, script, "'eq'")
	require.Less(t, strings.Index(script, "tidb_enable_dist_task"), strings.Index(script, "tidb_ddl_enable_fast_reorg"))
}
