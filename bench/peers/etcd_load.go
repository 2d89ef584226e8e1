// Offers the mix of bench/workload.cpp to etcd's leader, and prints each wait in microseconds.
//
// etcd cannot add, so a transfer reads both balances and then swaps them, unless either has changed. An account
// without a key has its opening balance.
package main

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/clientv3"
)

const (
	accounts       = 2_000_000
	openingBalance = 1_000_000
	hotAccounts    = 16
	hotPercent     = 20
	readPercent    = 8
	connections    = 16
)

var (
	rate    = flag.Int64("rate", 0, "offered a second; 0 is a closed loop")
	seconds = flag.Int("seconds", 15, "")
	clients = flag.Int("clients", 64, "")
	puts    = flag.Bool("puts", false, "keep no balances")
)

func connect(endpoint string) *clientv3.Client {
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{endpoint}})
	if err != nil {
		log.Fatal(err)
	}
	return client
}

func findLeader(endpoints []string) string {
	client := connect(endpoints[0])
	defer client.Close()
	for try := 0; try < 20; try++ {
		endpoint := endpoints[try%len(endpoints)]
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		status, err := client.Status(ctx, endpoint)
		cancel()
		if err == nil && status.Leader == status.Header.MemberId {
			return endpoint
		}
		time.Sleep(300 * time.Millisecond)
	}
	log.Fatal("etcd has no leader")
	return ""
}

// Returns the balance, and the condition that it is unchanged.
func balanceIn(reply *clientv3.TxnResponse, index int, key string) (int, clientv3.Cmp) {
	balance, revision := openingBalance, int64(0)
	if found := reply.Responses[index].GetResponseRange().Kvs; len(found) > 0 {
		balance, _ = strconv.Atoi(string(found[0].Value))
		revision = found[0].ModRevision
	}
	return balance, clientv3.Compare(clientv3.ModRevision(key), "=", revision)
}

func request(ctx context.Context, client *clientv3.Client, random *rand.Rand, id int64) error {
	debit, credit := fmt.Sprint("a", random.Intn(accounts)), fmt.Sprint("a", random.Intn(accounts))
	if random.Intn(100) < hotPercent {
		credit = fmt.Sprint("a", random.Intn(hotAccounts))
	}
	if debit == credit || random.Intn(100) < readPercent {
		_, err := client.Get(ctx, debit)
		return err
	}
	amount, entry := 1+random.Intn(openingBalance/100), fmt.Sprint("j", id)
	record := clientv3.OpPut(entry, fmt.Sprint(debit, " ", credit, " ", amount))
	isNew := clientv3.Compare(clientv3.CreateRevision(entry), "=", 0)
	if *puts {
		_, err := client.Txn(ctx).If(isNew).Then(record).Commit()
		return err
	}
	// The swap checks what was read, so the read itself need not be ordered.
	reads := []clientv3.Op{clientv3.OpGet(debit, clientv3.WithSerializable()), clientv3.OpGet(credit, clientv3.WithSerializable())}
	reply, err := client.Txn(ctx).Then(reads...).Commit()
	for err == nil {
		from, fromIsUnchanged := balanceIn(reply, 0, debit)
		to, toIsUnchanged := balanceIn(reply, 1, credit)
		writes := []clientv3.Op{record}
		if from >= amount {
			writes = append(writes, clientv3.OpPut(debit, strconv.Itoa(from-amount)), clientv3.OpPut(credit, strconv.Itoa(to+amount)))
		}
		reply, err = client.Txn(ctx).If(isNew, fromIsUnchanged, toIsUnchanged).Then(writes...).Else(reads...).Commit()
		if err == nil && reply.Succeeded {
			break
		}
	}
	return err
}

// One client. A request that fails is left unanswered.
func offer(ctx context.Context, client *clientv3.Client, began time.Time, next *int64) (waits []time.Duration) {
	random := rand.New(rand.NewSource(rand.Int63()))
	for ctx.Err() == nil {
		id, due := atomic.AddInt64(next, 1), time.Now()
		if *rate > 0 {
			due = began.Add(time.Duration(id * int64(time.Second) / *rate))
			time.Sleep(time.Until(due))
		}
		if request(ctx, client, random, id) == nil {
			waits = append(waits, time.Since(due))
		}
	}
	return waits
}

func main() {
	flag.Parse()
	rand.Seed(time.Now().UnixNano())
	leader := findLeader(flag.Args())
	var pool [connections]*clientv3.Client
	for index := range pool {
		pool[index] = connect(leader)
	}
	began, next := time.Now(), int64(0)
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(*seconds)*time.Second)
	defer cancel()
	waits := make([][]time.Duration, *clients)
	var running sync.WaitGroup
	for index := range waits {
		running.Add(1)
		go func(index int) {
			defer running.Done()
			waits[index] = offer(ctx, pool[index%connections], began, &next)
		}(index)
	}
	running.Wait()
	out := bufio.NewWriter(os.Stdout)
	defer out.Flush()
	for _, ofOneClient := range waits {
		for _, wait := range ofOneClient {
			fmt.Fprintln(out, wait.Microseconds())
		}
	}
}
