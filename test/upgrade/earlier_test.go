package upgrade_test

import (
	_ "embed"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/descriptorpb"

	_ "quorate/internal/node" // For its messages.
	"quorate/internal/protocol"
	"quorate/test/harness"
)

// rollsFrom names the releases from which an upgrade rolls, one for each level from protocol.OldestLevel on.
//
//go:embed rolls-from
var rollsFrom string

// earlierBuild is a released commit, which is built when a test first needs it.
type earlierBuild struct {
	commit string
	build  func() (dir string, err error)
}

var earlierBuilds = func() (all []earlierBuild) {
	for commit := range strings.FieldsSeq(rollsFrom) {
		all = append(all, earlierBuild{commit, sync.OnceValues(func() (string, error) { return build(commit) })})
	}
	return all
}()

// build builds a commit, and testdata/schema within it. It returns the folder of the two commands.
func build(commit string) (string, error) {
	dir := filepath.Join(filepath.Dir(harness.Binary), commit)
	out, err := exec.Command("bash", "-euo", "pipefail", "-c", `
		mkdir -p "$0/source"
		git -C ../.. archive "$1" go.mod go.sum cmd docs internal | tar --extract --directory "$0/source"
		cp -r testdata/schema "$0/source/cmd"
		CGO_ENABLED=0 go build -C "$0/source" -buildvcs=false -ldflags=-w -o "$0" ./cmd/quorate ./cmd/schema`, dir, commit).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("building %s, which needs the project's history: %w\n%s", commit, err, out)
	}
	return dir, nil
}

func (r earlierBuild) command(t *testing.T, name string) string {
	dir, err := r.build()
	require.NoError(t, err)
	return filepath.Join(dir, name)
}

func withEachRelease(t *testing.T, test func(*testing.T, earlierBuild)) {
	require.GreaterOrEqual(t, len(earlierBuilds), protocol.NewestLevel-protocol.OldestLevel)
	for _, r := range earlierBuilds {
		t.Run(r.commit[:8], func(t *testing.T) {
			t.Parallel()
			test(t, r)
		})
	}
}

// An older build keeps the fields that it does not know, and encodes them last. Votes, entries and control's rows are
// hashed and compared by their bytes. So in those a new field needs a higher number than all the earlier ones.
func TestTheEarlierBuildEncodesThisOnesMessagesAlike(t *testing.T) {
	t.Parallel()
	withEachRelease(t, compareSchema)
}

func compareSchema(t *testing.T, r earlierBuild) {
	encoded, err := exec.Command(r.command(t, "schema")).Output()
	require.NoError(t, err)
	var set descriptorpb.FileDescriptorSet
	require.NoError(t, proto.Unmarshal(encoded, &set))
	files, err := protodesc.NewFiles(&set)
	require.NoError(t, err)
	_, err = files.FindDescriptorByName("quorate.control.Row")
	require.NoError(t, err)
	for file := range files.RangeFiles {
		compareMessages(t, file.Messages(), slices.Contains([]string{"state.proto", "recovery.proto", "rows.proto"}, filepath.Base(file.Path())))
	}
}

func compareMessages(t *testing.T, messages protoreflect.MessageDescriptors, hashed bool) {
	for i := range messages.Len() {
		was := messages.Get(i)
		compareMessages(t, was.Messages(), hashed)
		found, err := protoregistry.GlobalFiles.FindDescriptorByName(was.FullName())
		if !assert.NoError(t, err, was.FullName()) {
			continue
		}
		now, highest := found.(protoreflect.MessageDescriptor).Fields(), protoreflect.FieldNumber(0)
		for j := range was.Fields().Len() {
			field := was.Fields().Get(j)
			highest = max(highest, field.Number())
			if kept := now.ByNumber(field.Number()); kept != nil {
				assert.True(t, kept.Kind() == field.Kind() && kept.IsList() == field.IsList(), "%s has changed its type", field.FullName())
			} else {
				assert.False(t, hashed, "%s is gone", field.FullName())
			}
		}
		for j := range now.Len() {
			if field := now.Get(j); hashed && was.Fields().ByNumber(field.Number()) == nil {
				assert.Greater(t, field.Number(), highest, "the number of %s", field.FullName())
			}
		}
	}
}
