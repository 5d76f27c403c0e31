//go:build !linux

package witness

func wrapFile(file diskFile) File { return file }
