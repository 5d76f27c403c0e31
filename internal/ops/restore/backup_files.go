package restore

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/parvane/kvbridge/internal/adapter/externalstorage"
)

// The kinds of a backupFile.
const (
	kindRange    = "range"
	kindLog      = "log"
	kindSnapshot = "snapshot"
)

// filePattern matches the name, kind, versions and block size of a file in the output of `fdbbackup dump`.
var filePattern = regexp.MustCompile(`(?m)^\w+ \d+ (\S+/(range|log|snapshot),(\d{1,18}),(?:(\d{1,18}),)?(?:\S+,)?(\d{1,18}))$`)

// ErrDamagedBackup means that a file of a backup is missing, or is not as it was written.
var ErrDamagedBackup = errors.New("the backup is damaged or incomplete")

// Backup is one backup of fdbbackup.
type Backup struct {
	// URL may contain the name of an access key, but no secret.
	URL       string
	FDBBackup Tool
	Storage   externalstorage.Storage
}

// OpenBackup makes no network request.
func OpenBackup(backupURL string, fdbbackup Tool) (Backup, error) {
	storage, err := openStorage(backupURL)
	if err != nil {
		return Backup{}, fmt.Errorf("the backup is unusable: %w", err)
	}
	return Backup{URL: backupURL, FDBBackup: fdbbackup, Storage: storage}, nil
}

// backupFile is a file that FoundationDB wrote.
type backupFile struct {
	name, kind string
	// blockBytes has no meaning for a snapshot.
	blockBytes int64
	// The versions are inclusive.
	firstVersion, lastVersion int64
}

// listFiles returns the files in the order of their first versions.
func (b Backup) listFiles(ctx context.Context) ([]backupFile, error) {
	listing, err := b.inspect(ctx, "dump")
	return parseListing(listing), err
}

func parseListing(listing string) (files []backupFile) {
	for _, match := range filePattern.FindAllStringSubmatch(listing, -1) {
		file := backupFile{name: match[1], kind: match[2]}
		// At most 18 digits cannot overflow.
		file.blockBytes, _ = strconv.ParseInt(match[5], 10, 64)
		file.firstVersion, _ = strconv.ParseInt(match[3], 10, 64)
		file.lastVersion, _ = strconv.ParseInt(match[4], 10, 64)
		switch file.kind {
		case kindRange:
			file.lastVersion = file.firstVersion
		case kindLog:
			file.lastVersion--
		}
		files = append(files, file)
	}
	slices.SortStableFunc(files, func(a, b backupFile) int {
		return cmp.Or(cmp.Compare(a.firstVersion, b.firstVersion), cmp.Compare(a.lastVersion, b.lastVersion))
	})
	return files
}

// backupDescription is the output of `fdbbackup describe --json`.
type backupDescription struct {
	Restorable, FileLevelEncryption        bool
	EncryptionBlockSize                    int64
	MinRestorablePoint, MaxRestorablePoint struct{ Version int64 }
}

func (b Backup) describe(ctx context.Context) (description backupDescription, err error) {
	if err := b.readOutput(ctx, &description, "describe", "--json"); err != nil {
		return description, fmt.Errorf("the backup is unusable: %w", err)
	}
	return description, nil
}

func (b Backup) readOutput(ctx context.Context, result any, action string, arguments ...string) error {
	output, err := b.inspect(ctx, action, arguments...)
	if err != nil {
		return err
	}
	// Warnings can precede the document.
	_, document, _ := strings.Cut(output, "{")
	if err := json.NewDecoder(strings.NewReader("{" + document)).Decode(result); err != nil {
		return fmt.Errorf("decode the output of fdbbackup %s: %w", action, err)
	}
	return nil
}

// inspect returns the output of fdbbackup, which can contain credentials. Its error contains none.
func (b Backup) inspect(ctx context.Context, action string, arguments ...string) (string, error) {
	return b.runTool(ctx, "fdbbackup", b.FDBBackup, append([]string{action, "-d", b.URL}, arguments...))
}

// runTool removes credentials from the error of tool. arguments starts with its action.
func (b Backup) runTool(ctx context.Context, name string, tool Tool, arguments []string) (string, error) {
	output, err := tool(ctx, arguments...)
	if err != nil {
		return "", fmt.Errorf("%s %s: %w: %s", name, arguments[0], err, b.redact(strings.TrimSpace(output)))
	}
	return output, nil
}

func (b Backup) redact(text string) string {
	_, redactor := splitCredentials(b.URL)
	return redactor.Replace(text)
}
