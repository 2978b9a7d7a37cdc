package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

var noon = time.Date(2027, 1, 1, 12, 0, 0, 0, time.UTC)

// before puts a meddler before a server that numbers its replies, and admits what `admits` does.
func before(t *testing.T, admits func(pass, body string) bool) (*meddler, *atomic.Int32) {
	calls := new(atomic.Int32)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		w.Header().Set("Last-Modified", noon.Format(http.TimeFormat))
		if !admits(r.Header.Get("Authorization"), string(body)) {
			w.WriteHeader(http.StatusUnauthorized)
		}
		fmt.Fprint(w, calls.Add(1))
	}))
	t.Cleanup(server.Close)
	return newMeddler(strings.TrimPrefix(server.URL, "http://")), calls
}

func anyone(_, _ string) bool { return true }

func post(m *meddler, path, pass, body string) *reply {
	header := http.Header{"Authorization": {pass}}
	return m.answer(context.Background(), request{"POST", "host", path, path, false, header, []byte(body)})
}

func TestEachRequestIsSentTwice(t *testing.T) {
	m, calls := before(t, anyone)
	m.obey(order{mode: "twice", amount: 1})
	for range 30 {
		post(m, "/a", "", "")
	}
	for deadline := time.Now().Add(latestCopy + patience); calls.Load() != 60; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("30 requests became %d", calls.Load())
		}
	}
}

func TestADeniedRequestNeverReachesTheServer(t *testing.T) {
	m, calls := before(t, anyone)
	m.obey(order{mode: "deny"})
	if status := post(m, "/a", "", "").status; status != 400 && status != 403 || calls.Load() > 0 {
		t.Fatalf("status %d, after %d calls", status, calls.Load())
	}
}

func TestOnlyOneReplyIsMisdated(t *testing.T) {
	m, _ := before(t, anyone)
	m.obey(order{mode: "misdate", key: "probes", amount: 3600})
	for n, path := range []string{"/log/1", "/probes/1", "/probes/2"} {
		told, _ := http.ParseTime(post(m, path, "", "").header.Get("Last-Modified"))
		if told.Sub(noon) != []time.Duration{0, time.Hour, 0}[n] {
			t.Errorf("%s is dated %s", path, told)
		}
	}
}

func TestAnImpostorRepeatsOldRepliesAndStealsOnlyWhatServesForAnotherCall(t *testing.T) {
	passes := map[bool]func(body string) string{
		true:  func(string) string { return "a bearer token" },
		false: func(body string) string { return "a signature of " + body },
	}
	for stealable, pass := range passes {
		m, _ := before(t, func(given, body string) bool { return given == pass(body) })
		post(m, "/commit", pass("one"), "one")
		m.obey(order{mode: "impostor"})
		if told := string(post(m, "/commit", pass("two"), "two").body); told != "1" {
			t.Errorf("the impostor said %q", told)
		}
		m.obey(order{mode: "thief"})
		if counts := m.obey(order{mode: "honest"}); (counts["stolen credentials accepted at /commit"] > 0) != stealable {
			t.Errorf("with %q: %v", pass("it"), counts)
		}
	}
}
