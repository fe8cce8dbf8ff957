package tenant

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestPrefixesAgreeWithASearchOfAll(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		values, name := map[string]string{}, rapid.StringMatching(`[ab/]{0,5}`).Draw(t, "name")
		var want []string
		for _, prefix := range rapid.SliceOfDistinct(rapid.StringMatching(`[ab/]{1,4}`), rapid.ID).Draw(t, "prefixes") {
			if values[prefix] = prefix; strings.HasPrefix(name, prefix) {
				want = append(want, prefix)
			}
		}
		slices.SortFunc(want, func(a, b string) int { return len(b) - len(a) })
		require.Equal(t, want, slices.Collect(NewPrefixes(values).Matching(name)))
	})
}

func TestAnOperatorsLongestPrefixSharesAndAllOfThemPay(t *testing.T) {
	all, ci := Named{Tenant{"acme/", 2}, new(Meter)}, Named{Tenant{"acme/ci-", 0.5}, new(Meter)}
	Name(map[string]Named{all.Name: all, ci.Name: ci})
	defer Name(nil)
	require.Equal(t, ci.Tenant, Of("acme/ci-7"))
	require.Equal(t, all.Tenant, Of("acme/web"))
	require.Equal(t, Tenant{"other/", 1}, Of("other/web"))

	Spend("acme/ci-7", time.Second)
	Spend("acme/web", time.Second)
	Spend("other/web", time.Second)
	require.EqualValues(t, []uint64{2e9, 1e9}, []uint64{all.Nanoseconds.Load(), ci.Nanoseconds.Load()})
	require.Zero(t, testing.AllocsPerRun(10, func() {
		Of("acme/ci-7")
		Spend("acme/ci-7", 1)
	}))
}

func TestNobodyPaysForAWaitForAProcessor(t *testing.T) {
	acme := Named{Tenant{"acme/", 1}, new(Meter)}
	Name(map[string]Named{acme.Name: acme})
	defer Name(nil)
	Turn("acme/app", time.Second)
	Settle(time.Minute)
	require.EqualValues(t, time.Second, acme.Nanoseconds.Load())
	Turn("acme/app", 4*time.Second)
	Turn("other/app", 4*time.Second)
	Settle(2 * time.Second)
	require.EqualValues(t, 2*time.Second, acme.Nanoseconds.Load())
}

// BenchmarkAnothersPush is what a turn of the loop pays for tenants if its repository has none.
func BenchmarkAnothersPush(b *testing.B) {
	defer Name(nil)
	for _, count := range []int{0, 10, 10_000} {
		tenants := map[string]Named{}
		for i := range count {
			tenants[fmt.Sprint("customer", i, "/")] = Named{Meter: new(Meter)}
		}
		Name(tenants)
		b.Run(fmt.Sprint(count, " tenants"), func(b *testing.B) {
			for b.Loop() {
				Turn("customer7x/app", time.Microsecond)
			}
		})
	}
}
