package etcd

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"quorate/internal/control/checksum"
)

// bbolt meets a damaged page with a fault, an endless loop or a panic in a goroutine of its own, none of which can be caught.
// So a member has a child process read its folder before etcd does.

const (
	inspectVariable = "QUORATE_INSPECT_CONTROL"
	// exitDamaged is also the status of a Go program that panics.
	exitDamaged = 2
	// A sound database takes a small part of this processor time.
	leastWork, workPerByte = 3 * time.Second, 200 * time.Nanosecond
)

func init() {
	dir := os.Getenv(inspectVariable)
	if dir == "" {
		return
	}
	err := readFolder(dir)
	if err == nil {
		os.Exit(0)
	}
	fmt.Fprintln(os.Stderr, err)
	if isOfTheMachine(err) || errors.Is(err, bolterrors.ErrTimeout) {
		os.Exit(1)
	}
	os.Exit(exitDamaged)
}

// inspect returns what is wrong with the data in a stopped member's folder, or an error if it cannot tell.
func inspect(ctx context.Context, dir string) (damage string, _ error) {
	cmd := exec.CommandContext(ctx, "/proc/self/exe")
	cmd.Env = append(os.Environ(), inspectVariable+"="+dir, "GOTRACEBACK=none")
	output, err := cmd.CombinedOutput()
	said, _, _ := strings.Cut(string(output), "\n")
	switch {
	case err == nil || ctx.Err() != nil:
		return "", ctx.Err()
	case cmd.ProcessState.ExitCode() == exitDamaged:
		return fmt.Sprintf("%.300s", cmp.Or(said, err.Error())), nil
	}
	return "", fmt.Errorf("reading %s: %s (%w)", dir, said, err)
}

func readFolder(dir string) error {
	last, err := readLog(datadir.ToWALDir(dir))
	if err != nil {
		return fmt.Errorf("the log: %w", err)
	}
	path := datadir.ToBackendFileName(dir)
	file, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return errors.New("the database is missing")
	} else if err != nil {
		return err
	}
	go panicAfter(leastWork + time.Duration(file.Size())*workPerByte)
	db, err := bbolt.Open(path, 0o600, &bbolt.Options{ReadOnly: true, Timeout: time.Second})
	if err != nil {
		return fmt.Errorf("the database: %w", err)
	}
	defer db.Close()
	return db.View(func(tx *bbolt.Tx) error { return readDatabase(tx, last) })
}

// panicAfter limits the time that the process may still compute. A slow disk or a busy machine does not use that up.
func panicAfter(work time.Duration) {
	used := func() time.Duration {
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // Only a wrong argument makes it fail.
		return time.Duration(usage.Utime.Nano())
	}
	for limit := used() + work; used() < limit; {
		time.Sleep(retryGap)
	}
	panic("reading the database does not end")
}

// readLog checks the log's checksums, and returns its last index. An end that a crash tore is no error.
func readLog(walDir string) (last uint64, _ error) {
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), walDir)
	if err != nil {
		return 0, err
	} else if len(snapshots) == 0 {
		return 0, wal.ErrSnapshotNotFound
	}
	from := snapshots[len(snapshots)-1]
	log, err := wal.OpenForRead(zap.NewNop(), walDir, from)
	if err != nil {
		return 0, err
	}
	defer log.Close()
	_, state, entries, err := log.ReadAll()
	if err == nil && from.GetIndex() == 0 && state.GetTerm() == 0 { // etcd would wait for ever, knowing no members. With no term it has promised nothing.
		err = errors.New("the member's first start was cut short")
	}
	return from.GetIndex() + uint64(len(entries)), err
}

func readDatabase(tx *bbolt.Tx, lastLogged uint64) error {
	if err := <-tx.Check(); err != nil {
		return err
	}
	// A damaged length in the log looks like a torn end.
	if meta := tx.Bucket(schema.Meta.Name()); meta != nil {
		if applied := meta.Get(schema.MetaConsistentIndexKeyName); applied != nil && binary.BigEndian.Uint64(applied) > lastLogged {
			return errors.New("the log ends before what the database has applied")
		}
	}
	return tx.ForEach(func(name []byte, bucket *bbolt.Bucket) error {
		return bucket.ForEach(func(key, value []byte) error {
			switch string(name) {
			case schema.Key.String():
				return readRevision(key, value)
			case schema.Members.String():
				return json.Unmarshal(value, new(any))
			}
			return nil
		})
	})
}

func readRevision(key, value []byte) error {
	var kv mvccpb.KeyValue
	if err := proto.Unmarshal(value, &kv); err != nil {
		return err
	}
	written := mvcc.BytesToRev(key).Main
	if mvcc.IsTombstone(key) {
		written = 0
	}
	if len(kv.Key) == 0 || kv.ModRevision != written || kv.CreateRevision > written || len(kv.ProtoReflect().GetUnknown()) > 0 {
		return fmt.Errorf("%w at %q", checksum.ErrDamaged, kv.Key)
	}
	_, err := checksum.Check(&kv)
	return err
}
