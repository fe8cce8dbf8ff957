// Package inflate is a quick way through the zlib streams that are sound, as nearly all are.
// Try writes straight into the result, where a general inflater copies its input, its window and its output.
//
// It never refuses a stream. It gives up on any that is bad or unusual, and its caller then asks package
// flate, as it always does on other processors. So a verdict is the same with and without it.
package inflate
