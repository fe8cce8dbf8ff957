package inflate

// MaxPeekBytes is the most that an Input is asked for at once.
const MaxPeekBytes = 65 << 10

// Input is a window on bytes that may still be arriving.
type Input interface {
	// Peek returns at least the next n bytes, or all that there will be. They are good until the next Peek.
	Peek(n int) []byte
	// Discard passes over bytes that Peek has returned.
	Discard(n int)
}
