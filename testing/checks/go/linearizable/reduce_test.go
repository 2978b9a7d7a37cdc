package main

import (
	"fmt"
	"math"
	"math/rand"
	"testing"

	"github.com/anishathalye/porcupine"
)

func judgeUnreduced(calls []call) porcupine.CheckResult {
	var history []porcupine.Operation
	for _, c := range calls {
		history = append(history, porcupine.Operation{Input: c, Call: c.Began, Return: c.Ended})
	}
	return porcupine.CheckOperationsTimeout(porcupine.Model{
		Init: func() any { return "" },
		Step: func(held, input, _ any) (bool, any) { return input.(call).apply(held.(string)) },
	}, history, 0)
}

// honest gives a legal history, in which call n takes effect at time n.
func honest(random *rand.Rand, length int, spread int64) []call {
	calls, held := make([]call, length), ""
	for n := range calls {
		verb := []string{"get", "get", "get", "create", "create", "put", "delete"}[random.Intn(7)]
		c := call{Verb: verb, Value: fmt.Sprint(n), Outcome: "ok"}
		c.Began, c.Ended = int64(n)-random.Int63n(spread), int64(n)+random.Int63n(spread)
		switch {
		case verb == "get":
			c.Value = held
		case verb == "delete":
			c.Value = ""
		case verb == "create" && held != "":
			c.Outcome = "exists"
		}
		if verb != "get" && random.Intn(8) == 0 {
			c.Outcome, c.Ended = "unknown", math.MaxInt64
		}
		if c.Outcome != "unknown" || random.Intn(2) == 0 {
			_, held = c.apply(held)
		}
		calls[n] = c
	}
	return calls
}

func TestReducingChangesNoVerdict(t *testing.T) {
	random, verdicts := rand.New(rand.NewSource(1)), map[porcupine.CheckResult]int{}
	for range 50_000 {
		calls := honest(random, 2+random.Intn(14), 1+random.Int63n(5))
		for range random.Intn(4) {
			one, other := &calls[random.Intn(len(calls))], calls[random.Intn(len(calls))]
			if one.Verb == "get" || (one.Verb == "put" && other.Value != "" && random.Intn(3) == 0) {
				one.Value = other.Value
			} else if one.Outcome != "unknown" && other.Outcome != "unknown" {
				one.Began, one.Ended = other.Began, other.Ended
			}
		}
		want := judgeUnreduced(calls)
		if got := judge(calls, 0); got != want {
			t.Fatalf("%v, but unreduced %v: %+v", got, want, calls)
		}
		verdicts[want]++
	}
	if verdicts[porcupine.Ok] < 10_000 || verdicts[porcupine.Illegal] < 10_000 {
		t.Fatalf("too one-sided to show anything: %v", verdicts)
	}
}

// Unreduced, this search has 2^60 steps.
func TestACrowdedKeyIsDecided(t *testing.T) {
	calls := []call{{Verb: "create", Value: "won", Outcome: "ok", Ended: 100}}
	for n := range int64(20) {
		calls = append(calls,
			call{Verb: "get", Value: "won", Outcome: "ok", Began: n, Ended: 100 + n},
			call{Verb: "create", Value: fmt.Sprint("lost", n), Outcome: "exists", Began: n, Ended: 100 + n},
			call{Verb: "create", Value: fmt.Sprint("late", n), Outcome: "unknown", Began: n, Ended: math.MaxInt64})
	}
	calls = append(calls, call{Verb: "get", Outcome: "ok", Began: 200, Ended: 201})
	if got := judge(calls, 0); got != porcupine.Illegal {
		t.Fatal(got)
	}
}
