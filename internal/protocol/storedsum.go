package protocol

import (
	"crypto/sha256"
	"encoding/hex"
)

// StoredSum stands for a stored name towards those who may not be told it, as it may be a former owner's.
func StoredSum(stored string) string {
	sum := sha256.Sum256([]byte(stored))
	return hex.EncodeToString(sum[:8])
}
