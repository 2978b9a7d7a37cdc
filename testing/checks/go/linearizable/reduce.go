package main

// Porcupine tries every subset of the calls that overlap, and thirty is too many. The rules here
// leave it fewer orders to try. Whenever a legal order exists, one exists that obeys them too, and
// they drop no call and accept no answer that `apply` refuses.

import (
	"cmp"
	"math"
	"slices"

	"github.com/anishathalye/porcupine"
)

// forgetUnread gives one name to all the values that no get returned, since no call can tell them
// apart. The writes stay: an unanswered one may be all that explains a 412.
func forgetUnread(calls []call) []call {
	read := map[string]bool{"": true}
	for _, c := range calls {
		if c.Verb == "get" {
			read[c.Value] = true
		}
	}
	renamed := slices.Clone(calls)
	for i, c := range renamed {
		if !read[c.Value] {
			renamed[i].Value = "\x00unread"
		}
	}
	return renamed
}

// Each queue holds calls that differ only in their times, and that begin and end in its order.
// They are served in that order too: two in the other order could swap their moments.
type queues [][]call

type turn struct{ queue, place int }

type state struct {
	held   string
	served []int // of each queue. It follows from which calls are done, so Equal leaves it out.
}

func lineUp(calls []call) (q queues, history []porcupine.Operation) {
	slices.SortFunc(calls, func(a, b call) int {
		return cmp.Or(cmp.Compare(a.Began, b.Began), cmp.Compare(a.Ended, b.Ended))
	})
	for _, c := range calls {
		n := slices.IndexFunc(q, func(queue []call) bool {
			last := queue[len(queue)-1]
			alike := last.Verb == c.Verb && last.Value == c.Value && last.Outcome == c.Outcome
			return alike && last.Ended <= c.Ended
		})
		if n < 0 {
			n, q = len(q), append(q, nil)
		}
		history = append(history, porcupine.Operation{Input: turn{n, len(q[n])}, Call: c.Began, Return: c.Ended})
		q[n] = append(q[n], c)
	}
	return q, history
}

// first gives the first queue whose next call passes a test, or -1.
func (q queues) first(s state, test func(call) bool) int {
	for n, queue := range q {
		if s.served[n] < len(queue) && test(queue[s.served[n]]) {
			return n
		}
	}
	return -1
}

// readyToLook finds a call that changes nothing, fits the object as it is, and has no other call
// to wait for. Serving it now can spoil no later step.
func (q queues) readyToLook(s state) int {
	deadline := int64(math.MaxInt64)
	for n, queue := range q {
		if s.served[n] < len(queue) {
			deadline = min(deadline, queue[s.served[n]].Ended)
		}
	}
	return q.first(s, func(c call) bool {
		fits, _ := c.apply(s.held)
		return fits && c.Began <= deadline && (c.Verb == "get" || c.Outcome == "exists")
	})
}

// stranded says whether a get is still to return a value that nothing can write again.
func (q queues) stranded(s state, value string) bool {
	return q.first(s, func(c call) bool { return c.Value == value && c.Verb == "get" }) >= 0 &&
		q.first(s, func(c call) bool { return c.Value == value && c.Verb != "get" }) < 0
}

func (q queues) step(s state, t turn) (bool, state) {
	fits, held := q[t.queue][t.place].apply(s.held)
	if !fits || s.served[t.queue] != t.place {
		return false, s
	}
	if ready := q.readyToLook(s); ready >= 0 && ready != t.queue {
		return false, s
	}
	if held != s.held && q.stranded(s, s.held) {
		return false, s
	}
	served := slices.Clone(s.served)
	served[t.queue]++
	return true, state{held, served}
}

func (q queues) model() porcupine.Model {
	return porcupine.Model{
		Init:  func() any { return state{served: make([]int, len(q))} },
		Equal: func(a, b any) bool { return a.(state).held == b.(state).held },
		Step:  func(s, t, _ any) (bool, any) { return q.step(s.(state), t.(turn)) },
	}
}
