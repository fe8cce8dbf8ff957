package land_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/git"
	"quorate/internal/git/intake"
	"quorate/internal/protocol/pb"
)

// Each id is the commit that the rules of its level made, as release 0.7.0 still had them.
func TestALandingOfAnEarlierLevelIsRemadeWithTheSameIDs(t *testing.T) {
	for name, test := range map[string]struct {
		head    func(b *branch, base git.ID) git.ID
		results map[uint32]string
	}{
		"an encoding that was first kept, and then converted wrongly": {
			func(b *branch, base git.ID) git.ID {
				return b.commitBy(b.commitBy(base, "\xa1\x45", "encoding BIG5-HKSCS\n"), "Zoë", "")
			},
			map[uint32]string{
				1: "dcdc3699548e87b62d84da12c5972ecc2760289b",
				2: "059f5c82e365f76cba6b4985c5bb9657115b4000",
				5: "2efcb49f9a565406083da6fc331930faeccc586c",
			},
		},
		"attributes that were misread": {
			func(b *branch, _ git.ID) git.ID {
				base := b.push(b.commit(b.tip, files{".gitattributes": `"text"-merge`}))
				b.push(b.commit(base, files{"text": numbered(2)}))
				return b.commit(base, files{"text": numbered(9)})
			},
			map[uint32]string{2: "8a582acd00f985b8b917c40207c622ff81031493"},
		},
		"a folder that may have been renamed": {
			func(b *branch, base git.ID) git.ID {
				b.push(b.commit(b.tip, files{"dir/a": "", "moved/a": "a\n"}))
				return b.commit(base, files{"dir/b": "b\n"})
			},
			map[uint32]string{1: "aebe627ce3b1f9ba2ecb5c76069e56f59f378252"},
		},
		"commits that were left out between those that stayed": {
			func(b *branch, head git.ID) git.ID {
				for i := range 30 {
					twin := files{fmt.Sprint("twin", i): "1\n"}
					b.push(b.commit(b.tip, twin))
					head = b.commit(b.commit(head, twin), files{fmt.Sprint("own", i): "1\n"})
				}
				b.push(b.commit(b.tip, files{"twin0": ""}))
				return head
			},
			map[uint32]string{
				2: "144a6fb6e2e9cfe9802dced0ae4095ee9edfd4af",
				5: "144a6fb6e2e9cfe9802dced0ae4095ee9edfd4af",
			},
		},
		"a merge commit over a signed one": {
			func(b *branch, base git.ID) git.ID {
				return b.commitBy(base, ivanInCP1251, "encoding cp1251\ngpgsig x\n")
			},
			map[uint32]string{
				2:  "8dd2555bb6cbf550d253e515069b6a3094465cb9",
				3:  "fd1501811f8259e9146b5e1f44c8625bc5a1e829",
				11: "fd1501811f8259e9146b5e1f44c8625bc5a1e829",
			},
		},
	} {
		t.Run(name, func(t *testing.T) {
			b, base := diverged(t)
			head := test.head(b, base)
			for level, result := range test.results {
				id, _ := git.SHA1.ParseID([]byte(result))
				won := &pb.Outcome{Landed: &pb.Update{Old: b.tip.Bytes(), New: id.Bytes()}}
				require.True(t, b.remakes(head, b.tip, won, level), "level %d", level)
				won.Landed.New = base.Bytes()
				require.False(t, b.remakes(head, b.tip, won, level), "a replica that makes other commits must find out")
			}
		})
	}
}

func TestAPushersNameCannotForgeACommitsHeader(t *testing.T) {
	b, base := diverged(t)
	push := landing(b.commitBy(base, "", "")) // Its committer has no name, so the token's subject stands in.
	push.Pusher = "a> 1 +0000\ngpgsig <b"
	checked, err := intake.Repo{Source: &b.store.Source}.Check(push, nil, nil)
	require.NoError(t, err)
	outcome, err := checked.Land(b.tip.Bytes(), nil, nil, nil)
	require.NoError(t, err)
	commit, err := git.ReadAs(checked.Source(), git.IDOf(outcome.Landed.New), git.Commit)
	require.NoError(t, err)
	require.Contains(t, string(commit), "\ncommitter a 1 +0000 gpgsig b <a 1 +0000 gpgsig b> 1800000000 +0000\n")
}
