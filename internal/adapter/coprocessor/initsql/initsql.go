// Package initsql generates the SQL that prepares TiDB for a kvbridge cluster.
package initsql

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/pingcap/tipb/go-tipb"

	"github.com/parvane/kvbridge/internal/adapter/coprocessor/expression"
)

// findSignatures returns the signatures whose whole name matches pattern.
func findSignatures(pattern string) (signatures []tipb.ScalarFuncSig) {
	matcher := regexp.MustCompile("^(?:" + pattern + ")$")
	for name, signature := range tipb.ScalarFuncSig_value {
		if matcher.MatchString(name) {
			signatures = append(signatures, tipb.ScalarFuncSig(signature))
		}
	}
	return signatures
}

// listBlockedNames returns "function" for each function without a supported
// signature, and "function.signature" for the unsupported signatures of the others.
func listBlockedNames() (names []string) {
	for function, pattern := range signaturePatterns {
		signatures := findSignatures(pattern)
		if !slices.ContainsFunc(signatures, expression.IsSupported) {
			names = append(names, function)
			continue
		}
		for _, signature := range slices.DeleteFunc(signatures, expression.IsSupported) {
			names = append(names, function+"."+strings.ToLower(signature.String()))
		}
	}
	slices.Sort(names)
	return names
}

const scriptFormat = `-- Prepares TiDB for kvbridge. Run it after TiDB's first start and after each
-- kvbridge upgrade. Running it again is harmless.

-- These features write through the ImportSST service, which kvbridge lacks.
-- TiDB accepts the second statement only after the first.
SET GLOBAL tidb_enable_dist_task = OFF;
SET GLOBAL tidb_ddl_enable_fast_reorg = OFF;

-- TiDB evaluates these functions itself instead of pushing them down.
BEGIN;
DELETE FROM mysql.expr_pushdown_blacklist WHERE reason = 'kvbridge';
INSERT INTO mysql.expr_pushdown_blacklist (name, store_type, reason) VALUES
%s;
COMMIT;

-- Repeat this statement on every other running TiDB server.
ADMIN RELOAD expr_pushdown_blacklist;
`

// GenerateScript returns the SQL script.
func GenerateScript() string {
	rows := listBlockedNames()
	for index, name := range rows {
		rows[index] = fmt.Sprintf("  ('%s', 'tikv', 'kvbridge')", name)
	}
	return fmt.Sprintf(scriptFormat, strings.Join(rows, ",\n"))
}
