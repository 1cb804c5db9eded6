package quorumline_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"quorumline.example/quorumline"
)

// A change that loses nobody's update: the write goes in only if the key is still the entry that we read.
func ExampleClient_Append() {
	ctx := context.Background()
	client, err := quorumline.New(quorumline.Config{Addresses: []string{"127.0.0.1:7401", "127.0.0.1:7402"}})
	if err != nil {
		log.Fatal(err)
	}
	defer client.Close()

	found, err := client.Get(ctx, "flags/http3", quorumline.Linearizable)
	if err != nil {
		log.Fatal(err)
	}
	unchanged := quorumline.Condition{Key: "flags/http3"}
	if found.Entry != nil {
		unchanged.Position = found.Entry.Position
	}
	_, err = client.Append(ctx, quorumline.Batch{
		Writes:     []quorumline.Write{{Key: "flags/http3", Value: []byte("on")}},
		Conditions: []quorumline.Condition{unchanged},
	})
	if errors.Is(err, quorumline.ErrConditionFailed) {
		fmt.Println("someone else was first")
	} else if err != nil {
		log.Fatal(err)
	}
}

// A local copy of the routes, kept up to date through any failover.
func ExampleClient_Subscribe() {
	client, err := quorumline.New(quorumline.Config{Addresses: []string{"127.0.0.1:7401", "127.0.0.1:7402"}})
	if err != nil {
		log.Fatal(err)
	}
	defer client.Close()

	routes := map[string][]byte{}
	for event, err := range client.Subscribe(quorumline.FromSnapshot(), "routes/").Events(context.Background()) {
		if err != nil {
			log.Fatal(err)
		}
		if event.Kind == quorumline.SnapshotBegin {
			clear(routes)
		}
		for _, entry := range event.Entries {
			if entry.Deleted {
				delete(routes, entry.Key)
			} else {
				routes[entry.Key] = entry.Value
			}
		}
	}
}

// One scheduler at a time. The work stops before another process can be elected, and each write is fenced.
func ExampleElection_Campaign() {
	ctx := context.Background()
	client, err := quorumline.New(quorumline.Config{Addresses: []string{"127.0.0.1:7401", "127.0.0.1:7402"}})
	if err != nil {
		log.Fatal(err)
	}
	defer client.Close()

	for {
		lock, err := client.Election("leaders/purges").Campaign(ctx, []byte("fra-1"), 10*time.Second)
		if err != nil {
			log.Fatal(err)
		}
		for ; err == nil; time.Sleep(time.Second) {
			_, err = client.Append(lock.Context(), quorumline.Batch{
				Writes:  []quorumline.Write{{Key: "purges/next", Value: []byte("/images/*")}},
				Holding: lock.Lease(),
			})
		}
		log.Print("stepping down: ", errors.Join(err, lock.Unlock(ctx)))
	}
}
