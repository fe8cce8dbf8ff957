package auth

import (
	"crypto/hmac"
	"crypto/sha256"
	"slices"
)

// MACs authenticates a message to another region. There is one for each signing key, retired or not, as that region may know only old ones.
func (a *Access) MACs(message []byte) [][]byte {
	macs := [][]byte{macOf(a.first.Seed(), message)}
	for _, key := range a.tables.Keys.Under("") {
		if len(key.Seed) > 0 {
			macs = append(macs, macOf(key.Seed, message))
		}
	}
	return macs
}

// VerifyMACs reports whether one of a message's MACs was made with a signing key that is still in use here.
func (a *Access) VerifyMACs(message []byte, macs [][]byte) bool {
	return slices.ContainsFunc(a.Keys(), func(info KeyInfo) bool {
		key := a.key(info.ID)
		if key == nil {
			return false
		}
		want := macOf(key.Seed(), message)
		return slices.ContainsFunc(macs, func(mac []byte) bool { return hmac.Equal(mac, want) })
	})
}

func macOf(seed, message []byte) []byte {
	mac := hmac.New(sha256.New, seed)
	mac.Write(message)
	return mac.Sum(nil)
}
