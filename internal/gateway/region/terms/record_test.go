package terms

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func heard(terms ...Term) News { return News{Terms: terms} }

func TestAFormerPrimaryIsFencingThroughAnyNumberOfTerms(t *testing.T) {
	east := Record{Self: "east", Term: 5, Primary: "east"}.After(heard(Term{Number: 6, Primary: "west"}))
	require.True(t, east.Fencing)
	require.True(t, east.After(heard(Term{Number: 7, Primary: "north"})).Fencing)
	require.False(t, east.Under(Term{Number: 8, Primary: "east"}).Fencing)
}

func TestOfTwoForcedPromotionsWithoutAncestryOnlyTheEarlierGivesWay(t *testing.T) {
	west := Record{Self: "west", Term: 5, Primary: "east", Phase: Opening, Next: 8}
	require.Equal(t, west, west.After(heard(Term{Number: 7, Primary: "north"})))
	require.Equal(t, Record{Self: "west", Term: 9, Primary: "north"}, west.After(heard(Term{Number: 9, Primary: "north"})))
}

func TestOnlyAnotherRegionsLaterTermChangesThePrimary(t *testing.T) {
	west := Record{Self: "west", Term: 5, Primary: "east", Phase: Draining, Next: 6}
	require.Equal(t, west, west.After(heard(Term{Number: 5, Primary: "north"})))
	require.Equal(t, west, west.After(heard(Term{Number: 6, Primary: "west"})), "it has yet to copy the last writes")
	returned := Record{Self: "west", Term: 4, Primary: "west"}
	require.Equal(t, returned, returned.After(heard(Term{Number: 6, Primary: "west"})), "it has missed a term")
	require.Equal(t, Record{Self: "west", Term: 7, Primary: "north"}, west.After(heard(Term{Number: 7, Primary: "north"})))
}

func TestUnstoredNewsCountsThoughTheLastTermHasForgottenTheStoredOne(t *testing.T) {
	term := Draw{ID: 1}.Child("east", Term{Number: 5, Primary: "east"})
	own, news := Record{Self: "north"}.Under(term), News{}
	for id := range uint64(MaxAncestors + 1) {
		term = Draw{ID: id + 2}.Child("west", term)
		news = news.With(heard(term))
	}
	require.Equal(t, Rival, term.Compare(own.Current()))
	require.Equal(t, term, own.After(news).Current())
}
