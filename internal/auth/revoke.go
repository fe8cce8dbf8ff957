package auth

// A revocation is needed only until its token expires, but no clock is trusted to say that a token has expired everywhere.
// So a token's id starts with its expiry, and revocations are dropped by another revocation: a floor, which ends every such id
// up to a time. A floor is a row like any other, so it reaches every process, backup and region, and copies still merge by union.
//
// Invariants:
//   - A token that was revoked is refused for good, by its own row or by a floor, whatever the clocks say.
//   - A new token's id is above the floor. So a floor that wrong clocks have set too high ends only tokens that were made before.
//   - An id without a time, such as an earlier release's or the first admin's, is under no floor.

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	// A dated id is datedMark, timeDigits of Unix seconds, a dash, some random characters, and sealLength that name its maker.
	datedMark, timeDigits, randomLength, sealLength = "t", 10, 16, 10
	// A floor's key is floorMark and timeDigits.
	floorMark = "expired by "
	// dropAfter is how long a request that is under way may outlast its token for certain. Floors are dropStep apart.
	dropAfter, dropStep = time.Minute, 30 * time.Second
	// MaxRevocations bounds what tenants can make every process hold. It never stops an admin of the cluster.
	MaxRevocations = 500_000
)

var (
	// randomID matches the id of a change of an SSH key, or of a token that has no time in it.
	randomID = regexp.MustCompile(`^[A-Z2-7]{26}$`)
	datedID  = regexp.MustCompile(`^t\d{10}-[A-Z2-7]{26}$`)
)

func digitsOf(seconds int64) string { return fmt.Sprintf("%0*d", timeDigits, seconds) }

// IsFloor reports whether a key of Tables.Revoked is a floor's.
func IsFloor(key string) bool {
	digits, is := strings.CutPrefix(key, floorMark)
	return is && len(digits) == timeDigits && strings.Trim(digits, "0123456789") == ""
}

// IsUnder reports whether a floor, which may be empty, has taken the place of the row with a key. It does not allocate.
func IsUnder(floor, key string) bool {
	switch {
	case floor == "":
		return false
	case strings.HasPrefix(key, floorMark):
		return key < floor
	}
	return strings.HasPrefix(key, datedMark) && len(key) > len(datedMark)+timeDigits && key[len(datedMark):][:timeDigits] <= floor[len(floorMark):]
}

// RangesUnder returns the first and the end of each range of keys that IsUnder a floor.
func RangesUnder(floor string) [2][2]string {
	return [2][2]string{{floorMark, floor}, {datedMark, datedMark + floor[len(floorMark):] + "~"}}
}

// floorAmong returns the highest floor of some keys, or nothing.
func floorAmong(keys ...[]string) (floor string) {
	for _, key := range slices.Concat(keys...) {
		if IsFloor(key) {
			floor = max(floor, key)
		}
	}
	return floor
}

func (a *Access) floor() string {
	if last := a.tables.Revoked.Before(floorMark + "~"); IsFloor(last) {
		return last
	}
	return ""
}

// revoked looks for the row first, as a floor is there before the rows under it go.
func (a *Access) revoked(name string) bool {
	_, found := a.tables.Revoked.Get(name)
	return found || strings.HasPrefix(name, datedMark) && IsUnder(a.floor(), name)
}

func (a *Access) revoke(ctx context.Context, names ...string) error {
	rows := map[string]Revocation{}
	for _, name := range names {
		rows[name] = Revocation{}
	}
	return a.tables.Revoked.Add(ctx, rows)
}

// dateFor returns the time in the id of a new token that expires then.
func (a *Access) dateFor(expires time.Time) string {
	floor, _ := strconv.ParseInt(strings.TrimPrefix(a.floor(), floorMark), 10, 64) // With none it is zero.
	return digitsOf(max(expires.Unix(), floor+1))
}

// newID returns the id of a token that maker makes.
func (a *Access) newID(maker *Token, expires time.Time) string {
	return sealed(datedMark+a.dateFor(expires)+"-"+rand.Text()[:randomLength], maker)
}

// sealed ends the start of an id with a hash that shows who made it. Another maker could match that only by luck, as it cannot choose its own id.
func sealed(start string, maker *Token) string {
	sum := sha256.Sum256([]byte(start + " " + maker.ID))
	return start + base32.StdEncoding.EncodeToString(sum[:])[:sealLength]
}

// made reports whether an id is one that t could have made. So a tenant cannot add a revocation that outlives its own token.
func (a *Access) made(t *Token, id string) bool {
	return datedID.MatchString(id) && sealed(id[:len(id)-sealLength], t) == id && id[len(datedMark):][:timeDigits] <= a.dateFor(t.Expires)
}

// Revoke ends a token, given as its id or as itself, and all that descend from it. It returns the id.
// An admin of the cluster may revoke any. Others may revoke those that descend from their own.
func (a *Access) Revoke(ctx context.Context, by *Token, idOrSecret string) (string, error) {
	operator := by.Allows(Everything, Admin)
	if !operator && !by.AllowsAny(Create) {
		return "", fmt.Errorf("%w: this needs a token with create or admin scope", ErrForbidden)
	}
	id, descends := idOrSecret, a.made(by, idOrSecret)
	if !randomID.MatchString(id) && !datedID.MatchString(id) {
		if err := a.tables.Keys.Refresh(ctx, ""); err != nil { // Its key may be new.
			return "", err
		}
		t, err := a.parse(idOrSecret)
		if err != nil {
			return "", fmt.Errorf("%w: that is neither a token of this cluster nor a token's id", ErrInvalid)
		}
		id, descends = t.ID, slices.Contains(t.ancestors, by.ID)
	}
	switch {
	case id == by.ID || slices.Contains(by.ancestors, id):
		return "", fmt.Errorf("%w: that would end the token in use, and might lock you out: use another admin token", ErrInvalid)
	case operator:
	case !descends:
		return "", fmt.Errorf("%w: only an admin of * may revoke a token that this one has not made; "+
			"if it was made through another of yours, give the whole token and not its id", ErrForbidden)
	case a.tables.Revoked.Len() >= MaxRevocations:
		return "", fmt.Errorf("%w: the cluster holds %d revocations, so until some of their tokens expire only an admin of * may add one", ErrConflict, MaxRevocations)
	}
	return id, a.revoke(ctx, id)
}

// DropExpired puts a floor over the revocations whose tokens have expired, if there are any. Gateways that do so at about the same time choose the same floor.
// That ends every token which expires earlier, for good. So past must be a time that has surely come, or zero.
func (a *Access) DropExpired(ctx context.Context, past time.Time) error {
	if past.IsZero() {
		return nil
	}
	cutoff := floorMark + digitsOf(past.Add(-dropAfter).Truncate(dropStep).Unix())
	last := a.tables.Revoked.Before(RangesUnder(cutoff)[1][1])
	if !datedID.MatchString(last) {
		return nil
	}
	return a.revoke(ctx, floorMark+last[len(datedMark):][:timeDigits])
}
