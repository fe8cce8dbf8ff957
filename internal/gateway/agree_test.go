package gateway

import (
	"context"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/protocol/pb"
	"quorate/internal/services/reads"
	"quorate/internal/services/streams"
)

type replica func(context.Context) (*pb.Reading, error)

func answering(b *pb.Browsed) replica {
	return func(context.Context) (*pb.Reading, error) { return &pb.Reading{Browsed: b}, nil }
}

func failing(err error) replica {
	return func(context.Context) (*pb.Reading, error) { return nil, err }
}

func (r replica) after(delay time.Duration) replica {
	return func(ctx context.Context) (*pb.Reading, error) {
		select {
		case <-time.After(delay):
			return r(ctx)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// seeing is a replica that finds the source at one position after another, and then stays at the last.
func seeing(positions ...byte) replica {
	return func(context.Context) (*pb.Reading, error) {
		at := positions[:1]
		positions = positions[min(1, len(positions)-1):]
		return &pb.Reading{State: &pb.State{Position: uint64(at[0])}, Browsed: &pb.Browsed{Resolved: [][]byte{at}, Made: at}}, nil
	}
}

func TestAResultNeedsTwoReplicas(t *testing.T) {
	sound, wrong := answering(&pb.Browsed{Made: []byte("right")}), answering(&pb.Browsed{Made: []byte("wrong")})
	conflict, stopped := answering(&pb.Browsed{Failure: pb.Browsed_CONFLICT}), failing(reads.ErrGitStopped)
	down, gone := failing(streams.ErrUnavailable).after(10*time.Second), failing(reads.ErrGeneration)
	for name, test := range map[string]struct {
		replicas []replica
		// unheard counts the last replicas, which may be on disks from before a reopening.
		unheard  int
		made     string
		err      error
		suspects []string
	}{
		"one replica":                  {replicas: []replica{sound}, made: "right"},
		"the third is not asked":       {replicas: []replica{sound, sound, nil}, made: "right"},
		"one is wrong":                 {replicas: []replica{wrong, sound, sound}, made: "right", suspects: []string{"0"}},
		"one finds a false conflict":   {replicas: []replica{sound, conflict, sound}, made: "right", suspects: []string{"1"}},
		"one is down":                  {replicas: []replica{down, sound, sound}, made: "right"},
		"one is slow":                  {replicas: []replica{sound, sound.after(time.Hour), sound}, made: "right"},
		"two of five are down":         {replicas: []replica{down, down, sound, sound, sound}, made: "right"},
		"Git stops on one":             {replicas: []replica{stopped, sound, sound}, made: "right"},
		"Git stops on two":             {replicas: []replica{stopped, stopped, nil}, err: reads.ErrGitStopped},
		"Git stops, and one is down":   {replicas: []replica{stopped, sound, down}, err: streams.ErrUnavailable},
		"the repository is deleted":    {replicas: []replica{gone, gone, nil}, err: reads.ErrGeneration},
		"one is wrong and one is down": {replicas: []replica{wrong, sound, down}, err: streams.ErrUnavailable, suspects: []string{"0", "1"}},
		"all differ":                   {replicas: []replica{wrong, sound, conflict}, err: errDisagree, suspects: []string{"0", "1", "2"}},
		"the source moves":             {replicas: []replica{seeing('a', 'c'), seeing('b', 'c'), down}, made: "c"},
		"the source never rests":       {replicas: []replica{seeing('a'), seeing('b'), seeing('c')}, err: errMoving},
		"an unheard one confirms":      {replicas: []replica{sound, down, sound}, unheard: 1, made: "right"},
		"unheard ones do not decide":   {replicas: []replica{down, down, down, wrong, wrong}, unheard: 2, err: streams.ErrUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var suspects []string
				byNode := map[string]replica{}
				p := poll{
					config: &pb.Config{}, discard: func() {}, suspect: func(node string) { suspects = append(suspects, node) },
					ask: func(ctx context.Context, node string) (*pb.Reading, error) { return byNode[node](ctx) },
				}
				for i, r := range test.replicas {
					node := strconv.Itoa(i)
					byNode[node], p.config.Members, p.current = r, append(p.config.Members, &pb.Member{Node: node}), append(p.current, node)
				}
				p.current = p.current[:len(p.current)-test.unheard]
				began := time.Now()
				reading, err := p.run(t.Context())
				require.ErrorIs(t, err, test.err)
				require.Equal(t, test.made, string(reading.GetBrowsed().GetMade()))
				require.ElementsMatch(t, test.suspects, suspects)
				if err == nil {
					require.Less(t, time.Since(began), time.Second)
				}
			})
		})
	}
}
