// Command linearizable reads an object store's history from stdin, one JSON call a line, and has
// Porcupine judge each key. It prints the keys that are illegal, and those it could not decide.
package main

import (
	"encoding/json"
	"flag"
	"io"
	"log"
	"math"
	"os"
	"runtime"
	"sync"
	"time"

	"github.com/anishathalye/porcupine"
)

type call struct {
	Key     string
	Verb    string // get, put, create (put-if-absent) or delete
	Value   string // written or read; empty for no object
	Outcome string // ok, exists or unknown
	Began   int64
	Ended   int64
}

// apply is the whole specification: whether the call's answer fits an object that holds a value,
// and what it holds afterwards.
func (c call) apply(held string) (bool, string) {
	switch {
	case c.Verb == "get":
		return c.Value == held, held
	case c.Verb == "create" && held != "":
		return c.Outcome != "ok", held
	default:
		return c.Outcome != "exists", c.Value
	}
}

func read(input io.Reader) map[string][]call {
	keys := map[string][]call{}
	for decoder := json.NewDecoder(input); decoder.More(); {
		var c call
		if err := decoder.Decode(&c); err != nil {
			log.Fatal(err)
		}
		// An unanswered write may land at any later time. Landing last is the same as never.
		if c.Outcome == "unknown" {
			c.Ended = math.MaxInt64
		}
		keys[c.Key] = append(keys[c.Key], c)
	}
	return keys
}

func judge(calls []call, patience time.Duration) porcupine.CheckResult {
	queues, history := lineUp(forgetUnread(calls))
	return porcupine.CheckOperationsTimeout(queues.model(), history, patience)
}

func main() {
	patience := flag.Duration("patience", time.Minute, "how long to search one key's history")
	flag.Parse()
	verdict := map[porcupine.CheckResult][]string{porcupine.Illegal: {}, porcupine.Unknown: {}}
	var lock sync.Mutex
	var running sync.WaitGroup
	cores := make(chan struct{}, min(8, runtime.NumCPU()))
	for key, calls := range read(os.Stdin) {
		cores <- struct{}{}
		running.Add(1)
		go func() {
			defer running.Done()
			result := judge(calls, *patience)
			<-cores
			lock.Lock()
			defer lock.Unlock()
			if result != porcupine.Ok {
				verdict[result] = append(verdict[result], key)
			}
		}()
	}
	running.Wait()
	if err := json.NewEncoder(os.Stdout).Encode(verdict); err != nil {
		log.Fatal(err)
	}
}
