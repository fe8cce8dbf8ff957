package refs

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/protocol/pb"
)

func TestTreesThatShareLeavesKeepTheirOwnReferences(t *testing.T) {
	type modelled struct {
		tree  tree
		model map[string]*pb.Ref
	}
	random, all := rand.New(rand.NewPCG(1, 2)), []*modelled{{model: map[string]*pb.Ref{}}}
	field := func() []byte {
		return bytes.Repeat([]byte{byte(random.Int())}, []int{0, 20, 20, 32, 32, 1500}[random.IntN(6)])
	}
	for step := range 20_000 {
		m := all[random.IntN(len(all))]
		if random.IntN(500) == 0 {
			all = append(all, &modelled{m.tree, maps.Clone(m.model)})
		}
		changed, deletes := map[string]*pb.Ref{}, random.IntN(2) == 0
		for range []int{1, 1, 1, 2, 30}[random.IntN(5)] {
			name := fmt.Sprint(random.IntN(200))
			if random.IntN(50) == 0 {
				name = fmt.Sprintf("last%05d", step)
			}
			ref := &pb.Ref{Name: name, Id: field(), Peeled: field()}
			changed[name], m.model[name] = ref, ref
			if deletes && (len(ref.Id) == 0 || random.IntN(4) > 0) {
				ref.Id = nil
				delete(m.model, name)
			}
		}
		m.tree = m.tree.with(recordsOf(inOrder(slices.Collect(maps.Values(changed)), (*pb.Ref).GetName, nil)), deletes)
		for name := range changed {
			require.True(t, m.tree.get(name).EqualVT(m.model[name]))
		}
	}
	for _, m := range all {
		require.Len(t, m.model, m.tree.len())
		for _, from := range []string{"", "150", "1505", "last", "z"} {
			names := slices.DeleteFunc(slices.Sorted(maps.Keys(m.model)), func(name string) bool { return name < from })
			var got []*pb.Ref
			m.tree.ascend(from, func(ref *pb.Ref) bool {
				got = append(got, ref)
				return true
			})
			require.True(t, slices.EqualFunc(names, got, func(name string, ref *pb.Ref) bool { return ref.EqualVT(m.model[name]) }))
		}
	}
}
