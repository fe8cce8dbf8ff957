package disk

import (
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type countingFS struct {
	vfs.FS
	open atomic.Int64
}

type countedFile struct {
	vfs.File
	open *atomic.Int64
}

func (c *countingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := c.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	c.open.Add(1)
	return countedFile{file, &c.open}, nil
}

func (f countedFile) Close() error {
	f.open.Add(-1)
	return f.File.Close()
}

func write(t *testing.T, d *Disk, path, text string) {
	require.NoError(t, d.Create(path, func(w io.Writer) error {
		_, err := io.WriteString(w, text)
		return err
	}))
}

func TestFewFilesStayOpenAndNoReadLosesItsFile(t *testing.T) {
	const files, limit = 200, 2 * tableShards
	system, dir := &countingFS{FS: vfs.Default}, t.TempDir()
	d := newDisk(system, limit)
	for i := range files {
		write(t, d, filepath.Join(dir, fmt.Sprint(i)), fmt.Sprintf("%03d", i))
	}
	var readers sync.WaitGroup
	for reader := range 8 {
		readers.Go(func() {
			for i := range 10 * files {
				i, got := i*(reader+1)%files, make([]byte, 3)
				_, err := d.File(filepath.Join(dir, fmt.Sprint(i))).ReadAt(got, 0)
				assert.NoError(t, err)
				assert.Equal(t, fmt.Sprintf("%03d", i), string(got))
			}
		})
	}
	readers.Wait()
	require.Eventually(t, func() bool { return system.open.Load() <= limit }, 20*time.Second, time.Millisecond)
	d.Close()
	require.Eventually(t, func() bool { return system.open.Load() == 0 }, 20*time.Second, time.Millisecond)
}

func TestARemovedFileIsNotReadAgain(t *testing.T) {
	d, path := New(vfs.Default), filepath.Join(t.TempDir(), "file")
	write(t, d, path, "old")
	file := d.File(path)
	_, err := file.Size()
	require.NoError(t, err)
	require.NoError(t, d.Remove(path))
	_, err = file.Size()
	require.ErrorIs(t, err, fs.ErrNotExist)
}
