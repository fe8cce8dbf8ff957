package auth

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"time"
)

// spreadTime is how long a new key gets to reach every gateway before it signs other people's tokens.
const spreadTime = time.Minute

// SigningKey is a row of Tables.Keys, whose key is the signing key's id. The
// first key is in each gateway's file instead.
type SigningKey struct {
	Seed    []byte    `json:"seed,omitempty"`
	Created time.Time `json:"created,omitzero"`
	// Retired is set in a row of its own, whose key ends in retiredSuffix. Earlier releases set it in the key's row.
	Retired bool `json:"retired,omitempty"`
	// AddedWith has the keys of the token that added it. An earlier build's row has none.
	AddedWith []string `json:"added_with,omitempty"`
}

// KeyInfo describes a signing key that is in use.
type KeyInfo struct {
	ID string `json:"id"`
	// Created is zero for the first key.
	Created time.Time `json:"created,omitzero"`
}

func keyID(key ed25519.PrivateKey) string {
	sum := sha256.Sum256(key[ed25519.SeedSize:])
	return hex.EncodeToString(sum[:6])
}

const retiredSuffix = " retired"

// RetirementOf returns the key of the row that retires a signing key.
func RetirementOf(id string) string { return id + retiredSuffix }

func (a *Access) retired(id string) bool { return a.retiredBy(id, RetirementOf(id)) }

// retiredBy is retired for a caller that has kept the name of the row.
func (a *Access) retiredBy(id, row string) bool {
	key, _ := a.tables.Keys.Get(id)
	_, retired := a.tables.Keys.Get(row)
	return retired || key.Retired
}

func (a *Access) retire(ctx context.Context, ids ...string) error {
	rows := map[string]SigningKey{}
	for _, id := range ids {
		rows[id+retiredSuffix] = SigningKey{Retired: true}
	}
	return a.tables.Keys.Add(ctx, rows)
}

// key returns the key with that id, or nil if it is unknown or retired.
func (a *Access) key(id string) ed25519.PrivateKey {
	switch row, _ := a.tables.Keys.Get(id); {
	case a.retired(id):
		return nil
	case id == a.firstID:
		return a.first
	case len(row.Seed) == ed25519.SeedSize:
		return ed25519.NewKeyFromSeed(row.Seed)
	}
	return nil
}

// hasSpread reports whether every gateway should know a key by now.
// A key that is dated far ahead was made by a wrong clock, and its date is not waited for.
func (a *Access) hasSpread(info KeyInfo) bool {
	return a.now().Sub(info.Created).Abs() >= spreadTime
}

// signingKey returns the newest key that every gateway should know by now, or the key with that id if it is newer.
// Only keys that descend from that one alone count: any other may be a thief's, and is about to be retired.
// It fails if the key with that id has been retired since the caller's token was checked.
func (a *Access) signingKey(atLeast string) (ed25519.PrivateKey, error) {
	var chosen ed25519.PrivateKey
	var line []string
	isOther := func(id string) bool { return !slices.Contains(line, id) }
	for _, info := range a.Keys() {
		row, _ := a.tables.Keys.Get(info.ID)
		takesOver := chosen != nil && !slices.ContainsFunc(row.AddedWith, isOther) && a.hasSpread(info)
		if key := a.key(info.ID); key != nil && (info.ID == atLeast || takesOver) {
			chosen, line = key, append(line, info.ID)
		}
	}
	if chosen == nil {
		return nil, fmt.Errorf("%w: %w", ErrUnauthenticated, errRetired)
	}
	return chosen, nil
}

// Keys lists the keys whose tokens are accepted, oldest first.
func (a *Access) Keys() []KeyInfo {
	keys := []KeyInfo{}
	if a.key(a.firstID) != nil {
		keys = append(keys, KeyInfo{ID: a.firstID})
	}
	for id, row := range a.tables.Keys.Under("") {
		if !row.Retired && !a.retired(id) {
			keys = append(keys, KeyInfo{id, row.Created})
		}
	}
	slices.SortFunc(keys, func(a, b KeyInfo) int { return a.Created.Compare(b.Created) })
	return keys
}

// Rotate adds a signing key, and returns the like of the caller's token, signed with it.
func (a *Access) Rotate(ctx context.Context, by *Token) (*Issued, error) {
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	if err := a.tables.Keys.Refresh(ctx, ""); err != nil {
		return nil, err
	}
	// The dates order the keys, so this one must be the latest whatever the clocks say.
	created := a.now().UTC()
	for _, other := range a.Keys() {
		if !created.After(other.Created) {
			created = other.Created.Add(time.Millisecond)
		}
	}
	row := SigningKey{Seed: key.Seed(), Created: created, AddedWith: by.keys()}
	// A gateway that lacks a new key honours nothing that it should not, and the caller must not lose its token.
	if err := a.tables.Keys.Add(ctx, map[string]SigningKey{keyID(key): row}); err != nil && !errors.Is(err, ErrNotEverywhere) {
		return nil, err
	}
	// It is no child of the caller's token, so that it can revoke that one and retire its keys.
	return sign(key, Token{Grant: by.Grant, Expires: by.Expires, ancestors: by.ancestors})
}

// Retire ends a signing key, and every token that it signed.
func (a *Access) Retire(ctx context.Context, by *Token, id string) error {
	if slices.Contains(by.keys(), id) {
		return fmt.Errorf("%w: that key signed the token in use, or one that made it: rotate first, and use the new token", ErrInvalid)
	}
	if err := a.tables.Keys.Refresh(ctx, ""); err != nil {
		return err
	}
	if _, known := a.tables.Keys.Get(id); !known && id != a.firstID && !a.retired(id) {
		return fmt.Errorf("signing key %w", ErrNotFound)
	}
	return a.retire(ctx, id)
}

// MayReadKeys reports whether a token's holder could, with the signing keys that control holds, make nothing that outlives the token's own keys.
func (a *Access) MayReadKeys(t *Token) bool {
	for id, row := range a.tables.Keys.Under("") {
		if !row.Retired && !a.retired(id) && !slices.Equal(t.keys(), []string{id}) {
			return false
		}
	}
	return true
}
