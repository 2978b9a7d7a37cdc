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

var object = porcupine.Model{
	Init: func() any { return "" },
	Step: func(state, input, _ any) (bool, any) {
		held, c := state.(string), input.(call)
		switch {
		case c.Verb == "get":
			return c.Value == held, held
		case c.Verb == "create" && held != "":
			return c.Outcome != "ok", held
		default:
			return c.Outcome != "exists", c.Value
		}
	},
}

func read(input io.Reader) map[string][]porcupine.Operation {
	keys := map[string][]porcupine.Operation{}
	for decoder := json.NewDecoder(input); decoder.More(); {
		var c call
		if err := decoder.Decode(&c); err != nil {
			log.Fatal(err)
		}
		// An unanswered write may land at any later time. Landing last is the same as never.
		if c.Outcome == "unknown" {
			c.Ended = math.MaxInt64
		}
		keys[c.Key] = append(keys[c.Key], porcupine.Operation{Input: c, Call: c.Began, Return: c.Ended})
	}
	return keys
}

func main() {
	patience := flag.Duration("patience", time.Minute, "how long to search one key's history")
	flag.Parse()
	verdict := map[porcupine.CheckResult][]string{porcupine.Illegal: {}, porcupine.Unknown: {}}
	for key, history := range read(os.Stdin) {
		if result := porcupine.CheckOperationsTimeout(object, history, *patience); result != porcupine.Ok {
			verdict[result] = append(verdict[result], key)
		}
	}
	if err := json.NewEncoder(os.Stdout).Encode(verdict); err != nil {
		log.Fatal(err)
	}
}
