// Command meddler is an HTTP proxy in front of one server, which misbehaves on order. It speaks HTTP/1.1,
// and HTTP/2 without TLS, and knows nothing of what the requests mean.
//
//	meddler LISTEN SERVER
//
// An order is a request from loopback for /_meddle?mode=MODE&amount=X. It ends the mode before it, and
// is answered with that mode's counts, in JSON.
//
//	honest    passes everything on
//	twice     sends a share X of requests twice: in a row, giving the second reply; side by side; or up to 8 s apart
//	deny      answers 400 or 403 in the server's place. A share X of writes land, and lose their replies
//	astray    answers a share X with an empty 404, as a gateway with no route does
//	redirect  sends a share X to an error page of its own, which answers 200
//	mute      passes everything on, and loses the replies to a share X of POSTs
//	misdate   moves the times in one reply about a key that contains ?key= by X seconds
//	impostor  takes the server's place, and answers with what the server last said to such a request
//	thief     is honest, but first tries the credentials that callers gave to the impostor
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"
)

const (
	errorPage  = "/_sorry"
	latestCopy = 8 * time.Second
	patience   = 10 * time.Second // for requests that no caller waits for
	mostPaths  = 64               // whose last exchange is remembered
)

type request struct {
	method, host, path, target string
	http2                      bool
	header                     http.Header
	body                       []byte
}

type reply struct {
	status int
	header http.Header
	body   []byte
}

type exchange struct {
	request
	reply
}

type order struct {
	mode, key string
	amount    float64
}

type meddler struct {
	server       string
	http1, http2 http.RoundTripper

	lock   sync.Mutex
	order  order
	counts map[string]int
	heard  map[string]exchange    // by path: the last call that the server accepted
	loot   map[string]http.Header // by path: the headers that a caller gave to the impostor
}

func newMeddler(server string) *meddler {
	transport := func(allow func(*http.Protocols, bool)) http.RoundTripper {
		protocols := new(http.Protocols)
		allow(protocols, true)
		return &http.Transport{Protocols: protocols, DisableCompression: true, MaxIdleConnsPerHost: 1024}
	}
	return &meddler{
		server: server,
		http1:  transport((*http.Protocols).SetHTTP1),
		http2:  transport((*http.Protocols).SetUnencryptedHTTP2),
		counts: map[string]int{},
		heard:  map[string]exchange{},
		loot:   map[string]http.Header{},
	}
}

// count notes that something was done, and says how often it has been under this order.
func (m *meddler) count(what string) int {
	m.lock.Lock()
	defer m.lock.Unlock()
	m.counts[what]++
	return m.counts[what]
}

// send gives nil if the server gave no whole reply.
func (m *meddler) send(ctx context.Context, call request) *reply {
	out, err := http.NewRequestWithContext(ctx, call.method, "http://"+m.server+call.target, bytes.NewReader(call.body))
	if err != nil {
		return nil
	}
	out.Host, out.Header = call.host, call.header
	transport := m.http1
	if call.http2 {
		transport = m.http2
	}
	in, err := transport.RoundTrip(out)
	if err != nil {
		return nil
	}
	defer in.Body.Close()
	body, err := io.ReadAll(in.Body)
	if err != nil {
		return nil
	}
	return &reply{in.StatusCode, in.Header, body}
}

func (m *meddler) accepts(call request) bool {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	answer := m.send(ctx, call)
	return answer != nil && answer.status < 300
}

func (m *meddler) honest(ctx context.Context, call request) *reply {
	answer := m.send(ctx, call)
	if answer != nil && answer.status < 300 && call.method != "PUT" {
		m.lock.Lock()
		defer m.lock.Unlock()
		if _, known := m.heard[call.path]; known || len(m.heard) < mostPaths {
			m.heard[call.path] = exchange{call, *answer}
		}
	}
	return answer
}

func (m *meddler) twice(ctx context.Context, call request) *reply {
	switch rand.N(3) {
	case 0:
		m.count("sent again at once")
		m.send(ctx, call)
	case 1:
		m.count("sent twice side by side")
		go m.accepts(call)
	default:
		m.count("sent again late")
		time.AfterFunc(rand.N(latestCopy), func() { m.accepts(call) })
	}
	return m.send(ctx, call)
}

var denials = []struct {
	status int
	code   string
}{{400, "ExpiredToken"}, {400, "KMS.ThrottlingException"}, {403, "RequestTimeTooSkewed"}, {403, "AccessDenied"}}

func (m *meddler) deny(ctx context.Context, call request, landing float64) *reply {
	if call.method == "PUT" && rand.Float64() < landing {
		m.count("landed unanswered")
		m.send(ctx, call)
		return nil
	}
	m.count("denied")
	denial := denials[rand.N(len(denials))]
	body := fmt.Sprintf("<Error><Code>%s</Code><Message>denied for a moment</Message></Error>", denial.code)
	return &reply{denial.status, http.Header{"Content-Type": {"application/xml"}}, []byte(body)}
}

func (m *meddler) misdate(ctx context.Context, call request, by time.Duration) *reply {
	answer := m.send(ctx, call)
	if answer == nil || answer.header.Get("Last-Modified") == "" || m.count("dated replies") > 1 {
		return answer
	}
	m.count("misdated")
	for _, name := range []string{"Last-Modified", "Date"} {
		if right, err := http.ParseTime(answer.header.Get(name)); err == nil {
			answer.header.Set(name, right.Add(by).Format(http.TimeFormat))
		}
	}
	return answer
}

func (m *meddler) impersonate(call request) *reply {
	m.lock.Lock()
	defer m.lock.Unlock()
	heard, known := m.heard[call.path]
	if !known {
		return &reply{status: http.StatusOK}
	}
	m.loot[call.path] = call.header
	m.counts["answered by an impostor"]++
	return &heard.reply
}

// steal sends an earlier call under the headers of another. Those were credentials, and good for
// more than their own call, if the server accepts it with them and not without.
func (m *meddler) steal(earlier request, stolen http.Header) {
	bare := earlier
	bare.header = http.Header{"Content-Type": stolen["Content-Type"]}
	earlier.header = stolen
	m.count("thefts tried")
	if len(earlier.body) > 0 && m.accepts(earlier) && !m.accepts(bare) {
		m.count("stolen credentials accepted at " + earlier.path)
	}
}

func (m *meddler) obey(next order) map[string]int {
	m.lock.Lock()
	counts, heard, loot := m.counts, maps.Clone(m.heard), m.loot
	m.order, m.counts, m.loot = next, map[string]int{}, map[string]http.Header{}
	m.lock.Unlock()
	if next.mode == "thief" {
		for path, stolen := range loot {
			m.steal(heard[path].request, stolen)
		}
	}
	return counts
}

func (m *meddler) answer(ctx context.Context, call request) *reply {
	m.lock.Lock()
	order := m.order
	m.lock.Unlock()
	switch {
	case call.path == errorPage:
		return &reply{http.StatusOK, http.Header{"Content-Type": {"text/html"}}, []byte("<html>Sorry</html>")}
	case order.mode == "astray" && rand.Float64() < order.amount:
		m.count("answered with an empty 404")
		return &reply{status: http.StatusNotFound}
	case order.mode == "redirect" && rand.Float64() < order.amount:
		m.count("redirected")
		return &reply{status: http.StatusSeeOther, header: http.Header{"Location": {errorPage}}}
	case order.mode == "mute" && call.method == "POST" && rand.Float64() < order.amount:
		m.count("done and not answered")
		m.send(ctx, call)
		return nil
	case order.mode == "twice" && rand.Float64() < order.amount:
		return m.twice(ctx, call)
	case order.mode == "deny":
		return m.deny(ctx, call, order.amount)
	case order.mode == "misdate" && strings.Contains(call.path, order.key):
		return m.misdate(ctx, call, time.Duration(order.amount)*time.Second)
	case order.mode == "impostor":
		return m.impersonate(call)
	}
	return m.honest(ctx, call)
}

func (m *meddler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if from, _ := netip.ParseAddrPort(r.RemoteAddr); r.URL.Path == "/_meddle" && from.Addr().IsLoopback() {
		amount, _ := strconv.ParseFloat(r.FormValue("amount"), 64)
		json.NewEncoder(w).Encode(m.obey(order{r.FormValue("mode"), r.FormValue("key"), amount}))
		return
	}
	body, err := io.ReadAll(r.Body)
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	answer := m.answer(r.Context(), request{r.Method, r.Host, r.URL.Path, r.RequestURI, r.ProtoMajor == 2, r.Header, body})
	if answer == nil {
		panic(http.ErrAbortHandler)
	}
	maps.Copy(w.Header(), answer.header)
	w.WriteHeader(answer.status)
	w.Write(answer.body)
}

func (m *meddler) httpServer() *http.Server {
	protocols := new(http.Protocols)
	protocols.SetHTTP1(true)
	protocols.SetUnencryptedHTTP2(true)
	return &http.Server{Handler: m, Protocols: protocols, HTTP2: &http.HTTP2Config{MaxConcurrentStreams: 1 << 16}}
}

func main() {
	listener, err := net.Listen("tcp", os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	log.Fatal(newMeddler(os.Args[2]).httpServer().Serve(listener))
}
