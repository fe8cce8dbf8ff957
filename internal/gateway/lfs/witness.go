package lfs

// While the original is stopped, it cannot show itself to a copy, and nothing on the copy's disks says what they are. So a gateway
// goes by its seat, which no copy has: the boot of its kernel, and the device and the inode of a file in its state folder.
// It deletes nothing until it has been confirmed in that seat, which happens in one of two ways:
//   - A gateway that is confirmed answers it through control. So machines may be rebooted or replaced one at a time.
//   - The store has no gateway's name. Either the cluster has yet to use it, or the operator has said that no other copy is left.
//
// No gateway of a copy is in its seat, so none can confirm another.

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"quorate/internal/base/bucket"
	"quorate/internal/base/wake"
)

const (
	// witnessTable is the table of control that has each gateway's last question. Each region has its own.
	witnessTable = "lfs-witnesses"
	// seatFile is in the state folder, and has the seat in which the gateway was last confirmed.
	seatFile   = "lfs-seat"
	bootIDFile = "/proc/sys/kernel/random/boot_id"
	// answerPoll is how often a gateway that is about to delete looks for the answer.
	answerPoll = 250 * time.Millisecond
)

// question is a gateway's request to be confirmed. Its id is drawn by the process, so no earlier answer counts.
type question struct {
	ID       string `json:"id"`
	Answered bool   `json:"answered,omitempty"`
}

// seat is what this process knows of its own. Store.runMu guards it.
type seat struct {
	confirmed bool
	// question is empty until it is in control.
	question string
	asked    time.Time
}

// takeSeat confirms the gateway if it can, and otherwise asks the others to. Unused says that the store has no gateway's name.
func (s *Store) takeSeat(ctx context.Context, unused bool) error {
	if s.seat.confirmed {
		return nil
	}
	name := filepath.Join(s.State, seatFile)
	present, last, err := readSeat(name)
	if err != nil {
		return err
	}
	switch q, _ := s.questions.Get(s.Gateway); {
	case present == last:
		s.seat.confirmed = true
	case unused, q.Answered && q.ID == s.seat.question:
		err = os.WriteFile(name, []byte(present), 0o600)
		s.seat.confirmed = err == nil
	case s.seat.question == "" || q.ID != s.seat.question:
		id := rand.Text()
		if err = s.questions.Note(ctx, s.Gateway, func(question) question { return question{ID: id} }); err == nil {
			s.seat.question, s.seat.asked = id, time.Now()
		}
	}
	return err
}

// readSeat returns the gateway's present seat, and the one that the file has. It makes the file if there is none.
func readSeat(name string) (present, last string, _ error) {
	boot, err := os.ReadFile(bootIDFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) { // Only Linux has it.
		return "", "", err
	}
	file, err := os.OpenFile(name, os.O_RDONLY|os.O_CREATE, 0o600)
	if err != nil {
		return "", "", err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return "", "", err
	}
	noted, err := os.ReadFile(name)
	inode := info.Sys().(*syscall.Stat_t)
	return fmt.Sprintf("%d %d %s", inode.Dev, inode.Ino, boot), string(noted), err
}

func (s *Store) presentSeat() seat {
	s.runMu.Lock()
	defer s.runMu.Unlock()
	return s.seat
}

// takeSeatIfUnused is for a cluster that has yet to store a file. Each gateway that is running by then needs no witness later.
func (s *Store) takeSeatIfUnused(ctx context.Context, store bucket.Files) error {
	s.runMu.Lock()
	defer s.runMu.Unlock()
	if s.seat.confirmed {
		return nil
	}
	names, _, err := s.listRuns(ctx, store)
	if err != nil || len(names) > 0 {
		return err
	}
	return s.takeSeat(ctx, true)
}

// confirmOthers answers the other gateways' questions, if this one is confirmed.
func (s *Store) confirmOthers(ctx context.Context) (err error) {
	if !s.presentSeat().confirmed {
		return nil
	}
	for gateway, q := range s.questions.Under("") {
		if !q.Answered && err == nil {
			err = s.questions.Note(ctx, gateway, func(q question) question { return question{ID: q.ID, Answered: true} })
		}
	}
	return err
}

// awaitWitness reports whether the gateway is confirmed, once the others have had the time to answer. It follows a showRun.
func (s *Store) awaitWitness(ctx context.Context) (confirmed bool, err error) {
	for deadline := s.presentSeat().asked.Add(answerTime); err == nil; err = wake.After(ctx, answerPoll) {
		s.runMu.Lock()
		err = s.takeSeat(ctx, false)
		confirmed = s.seat.confirmed
		s.runMu.Unlock()
		if confirmed || err != nil || time.Now().After(deadline) {
			break
		}
	}
	return confirmed, err
}
