package files

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestFileSurvivesPowerLossAndDamageIsReported(t *testing.T) {
	disk := vfs.NewCrashableMem()
	directory, err := Open(disk, "/nested/data")
	require.NoError(t, err)
	require.NoError(t, directory.WriteFile("name", "content"))

	directory.FS = disk.CrashClone(vfs.CrashCloneCfg{})
	var content string
	exists, err := directory.ReadFile("name", &content)
	require.NoError(t, err)
	require.True(t, exists)
	require.Equal(t, "content", content)

	encoded, err := directory.ReadBytes("name")
	require.NoError(t, err)
	file, err := directory.FS.OpenReadWrite(directory.GetPath("name"), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("X"), int64(len(encoded)-5))
	require.NoError(t, err)
	_, err = directory.ReadFile("name", &content)
	require.ErrorIs(t, err, ErrCorrupt)
}
