package protocol

import "quorate/internal/protocol/pb"

// RewindsPages returns the next of some Rewinds, in order of their branches, or none at the end. After is empty, or the last branch that it returned.
// Every deleted branch has a record, so they may not all fit in memory.
type RewindsPages func(after string) ([]*pb.Rewinds, error)

// Each calls each for every page, until one fails.
func (next RewindsPages) Each(each func([]*pb.Rewinds) error) error {
	for after := ""; ; {
		page, err := next(after)
		if err != nil || len(page) == 0 {
			return err
		}
		after = page[len(page)-1].Ref
		if err := each(page); err != nil {
			return err
		}
	}
}

// Finder returns what looks up a branch's Rewinds, or gives nil. It reads each page once, for as long as the branches are asked for in order.
func (next RewindsPages) Finder() func(ref string) (*pb.Rewinds, error) {
	var page []*pb.Rewinds
	var asked, passed string
	var ended bool
	return func(ref string) (_ *pb.Rewinds, err error) {
		if ref < asked {
			page, passed, ended = nil, "", false
		}
		for asked = ref; !ended; {
			switch {
			case len(page) == 0:
				if page, err = next(passed); err != nil {
					return nil, err
				}
				ended = len(page) == 0
			case page[0].Ref < ref:
				passed, page = page[0].Ref, page[1:]
			case page[0].Ref == ref:
				return page[0], nil
			default:
				return nil, nil
			}
		}
		return nil, nil
	}
}
