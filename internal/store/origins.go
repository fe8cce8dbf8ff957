package store

// This file keeps land.Origins, a part of the landings' index. A gap in the other parts costs only time, but a landmark
// vouches for the keys of all the commits below it. So it is written after them, and both are read from one snapshot.

import (
	"slices"

	"quorate/internal/base/loop"
	"quorate/internal/git"
	"quorate/internal/git/graph"
	"quorate/internal/git/land"
	"quorate/internal/git/pack"
	"quorate/internal/store/db"
	"quorate/internal/store/space"
)

type storedOrigins struct {
	keys db.Contents
	db.Seeker
}

func (x *landingIndex) Origins() land.Origins {
	loop.Compute()
	return &storedOrigins{x.keys, x.store.db.NewSeeker()}
}

func (o *storedOrigins) Knows(landmark git.ID) (found bool, _ error) {
	err := o.Scan(o.keys.Landmark(landmark.Bytes()), func([]byte) { found = true })
	return found, err
}

func (o *storedOrigins) Naming(origin git.ID) (commits []git.ID, _ error) {
	err := o.Scan(o.keys.Naming(origin.Bytes()), func(id []byte) { commits = append(commits, git.IDOf(id)) })
	return commits, err
}

func (v *View) indexOrigins(source *pack.Source, tip git.ID) error {
	const perWrite = 1024
	var pairs [][]byte
	put := func(key []byte) (err error) {
		if pairs = append(pairs, key, nil); len(pairs) == 2*perWrite {
			pairs, err = nil, v.putIndexed(pairs...)
		}
		return err
	}
	knows := func(landmark git.ID) (bool, error) {
		return v.s.db.Value(v.r.keys.Landmark(landmark.Bytes()), func([]byte) error { return nil })
	}
	repo := graph.Repo{Source: source, Scratch: v.s.objects.Scratch[space.Growth]}
	landmarks, err := land.IndexOrigins(repo, tip, knows, func(origin, commit git.ID) error {
		return put(commit.Append(v.r.keys.Naming(origin.Bytes())))
	})
	for _, landmark := range slices.Backward(landmarks) {
		if err == nil {
			err = put(v.r.keys.Landmark(landmark.Bytes()))
		}
	}
	if err != nil || len(pairs) == 0 {
		return err
	}
	return v.putIndexed(pairs...)
}
