// Command link is a TCP proxy to one address, which can be cut in either direction. Its second
// argument delays all that goes to the address. It prints where it listens, takes one order a line on
// stdin, and ends with its input.
//
//	out    holds whatever goes to the address
//	back   holds whatever comes from it
//	heal   delivers what was held, late, as TCP would
package main

import (
	"bufio"
	"fmt"
	"log"
	"net"
	"os"
	"sync"
	"time"
)

var (
	lock   sync.Mutex
	healed = sync.NewCond(&lock)
	cut    = map[string]bool{}
	delay  time.Duration
)

func awaitOpen(way string) {
	lock.Lock()
	defer lock.Unlock()
	for cut[way] {
		healed.Wait()
	}
}

func carry(way string, from, to net.Conn) {
	defer to.Close()
	buffer := make([]byte, 16<<10)
	for {
		n, readErr := from.Read(buffer)
		if way == "out" {
			time.Sleep(delay)
		}
		awaitOpen(way)
		if _, err := to.Write(buffer[:n]); err != nil || readErr != nil {
			return
		}
	}
}

func join(near net.Conn, address string) {
	far, err := net.Dial("tcp", address)
	if err != nil {
		near.Close()
		return
	}
	go carry("back", far, near)
	carry("out", near, far)
}

func serve(listener net.Listener, address string) {
	for {
		if near, err := listener.Accept(); err == nil {
			go join(near, address)
		} else { // out of descriptors, until a cut heals
			time.Sleep(50 * time.Millisecond)
		}
	}
}

func main() {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		log.Fatal(err)
	}
	if delay, err = time.ParseDuration(os.Args[2]); err != nil {
		log.Fatal(err)
	}
	fmt.Println(listener.Addr())
	go serve(listener, os.Args[1])
	for orders := bufio.NewScanner(os.Stdin); orders.Scan(); {
		lock.Lock()
		if orders.Text() == "heal" {
			clear(cut)
			healed.Broadcast()
		} else {
			cut[orders.Text()] = true
		}
		lock.Unlock()
	}
}
