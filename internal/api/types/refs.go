package types

import (
	"encoding/hex"
	"strings"
)

// HexID writes an id, or as many zeros as one of that size has digits.
func HexID(id []byte, size int) string {
	if len(id) == 0 {
		return strings.Repeat("0", 2*size)
	}
	return hex.EncodeToString(id)
}
