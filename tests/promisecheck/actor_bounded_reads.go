package main

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

// ReadBounds holds the bounds of a get or a list, in microseconds. A zero field is no bound.
type ReadBounds struct {
	MaxStaleness, MinRevision int64
	// OwnWrite was acknowledged to the same Go client before the call. It is not part of the request.
	OwnWrite KeyRevision
}

func (c *Call) isBounded() bool { return c.Bounds != ReadBounds{} }

// chooseMaxStaleness returns a bound that most partitions and pauses exceed.
func (a *Actor) chooseMaxStaleness() int64 {
	return chooseElement(a.random, []int64{1, 50, 300, 600, 1000, 2000}) * 1000
}

// readWithinBounds gets a key or lists a range through gRPC, with either bound or with both.
func (a *Actor) readWithinBounds() {
	maxStaleness, minRevision := a.chooseMaxStaleness(), time.Now().UnixMicro()-a.chooseMaxStaleness()
	bounds := chooseElement(a.random, []ReadBounds{
		{MaxStaleness: maxStaleness}, {MinRevision: minRevision}, {MaxStaleness: maxStaleness, MinRevision: minRevision},
	})
	if a.random.IntN(3) > 0 {
		// A fixed duration makes local reads, which can be stale, more frequent than remote ones.
		key := a.chooseKey()
		for startTime := time.Now(); time.Since(startTime) < 200*time.Millisecond; time.Sleep(10 * time.Millisecond) {
			a.getKey(key, &Call{Kind: "bounded-get", Bounds: bounds})
		}
		return
	}
	keys := a.chooseRange()
	a.runCall(&Call{Kind: "bounded-list", Bounds: bounds}, func(ctx context.Context, call *Call) error {
		for start := keys.Start; start != ""; {
			page, err := cutlinev1.NewStoreClient(a.node.connection).List(ctx, &cutlinev1.ListRequest{
				Range:          &cutlinev1.KeyRange{Start: []byte(start), End: []byte(keys.End)},
				Limit:          chooseElement(a.random, []uint32{0, 25}),
				MaxStalenessMs: uint32(bounds.MaxStaleness / 1000),
				MinRevision:    bounds.MinRevision,
			})
			if err != nil {
				return err
			}
			pageKeys := client.Between(start, cmp.Or(string(page.NextKey), keys.End))
			call.Reads = append(call.Reads, Read{Keys: pageKeys, Revision: page.Revision, Rows: convertAPIRows(page.Rows...)})
			start = string(page.NextKey)
		}
		return nil
	})
}

// readOwnWrite puts a key that no call deletes, and reads it through the same Go client with only a staleness bound.
func (a *Actor) readOwnWrite() {
	defer time.Sleep(50 * time.Millisecond)
	prefix := a.choosePrefix()
	key := formatKey(prefix, 10*a.random.IntN(10)) + "-own"
	put := a.runCall(&Call{Kind: "own-put", Puts: []Put{{Key: key}}}, func(ctx context.Context, call *Call) (err error) {
		call.Revision, err = a.store.Put(ctx, key, call.formatValue())
		return err
	})
	if put.Outcome != outcomeSucceeded {
		return
	}
	bounds := ReadBounds{MaxStaleness: a.chooseMaxStaleness(), OwnWrite: KeyRevision{key, put.Revision}}
	var revision int64
	options := []client.ReadOption{
		client.MaxStaleness(time.Duration(bounds.MaxStaleness) * time.Microsecond), client.ReportPageRevision(&revision),
	}
	if a.random.IntN(2) == 0 {
		a.runCall(&Call{Kind: "own-get", Bounds: bounds}, func(ctx context.Context, call *Call) error {
			row, err := a.store.Get(ctx, key, options...)
			if err == nil {
				call.Reads = []Read{{Keys: getKeyRange(key), Revision: revision, Rows: []Version{convertClientRow(row)}}}
			} else if errors.Is(err, client.ErrNotFound) {
				call.Reads = []Read{{Keys: getKeyRange(key), Revision: revision}}
			}
			return err
		})
		return
	}
	a.runCall(&Call{Kind: "own-list", Bounds: bounds}, func(ctx context.Context, call *Call) error {
		for row, err := range a.store.List(ctx, client.Prefix(prefix+"k/"), 0, options...) {
			if err != nil {
				return err
			}
			call.Reads = append(call.Reads,
				Read{Keys: getKeyRange(row.Key), Revision: revision, Rows: []Version{convertClientRow(row)}})
		}
		if !slices.ContainsFunc(call.Reads, func(read Read) bool { return read.Keys.Start == key }) {
			call.Reads = append(call.Reads, Read{Keys: getKeyRange(key), Revision: revision})
		}
		return nil
	})
}

// readCache lists all accounts from one client.Cache for 20 s. Its revision must never decrease.
func (a *Actor) readCache() {
	const maxStaleness = 3 * time.Second
	keys := transferSpace.getKeys()
	ctx, cancel := context.WithTimeout(context.Background(), 4*time.Second)
	defer cancel()
	cache, err := a.store.NewCache(ctx, keys.Start, client.CacheOptions{MaxStaleness: maxStaleness})
	if err != nil {
		return
	}
	defer cache.Close()
	for index := 0; index < 200 && !a.isStopping.Load(); index++ {
		bounds := ReadBounds{MaxStaleness: maxStaleness.Microseconds(), MinRevision: cache.GetRevision()}
		time.Sleep(100 * time.Millisecond)
		a.runCall(&Call{Kind: "cache-list", Bounds: bounds}, func(ctx context.Context, call *Call) error {
			read := Read{Keys: keys, Revision: cache.GetRevision()}
			for row, err := range cache.List(ctx, keys) {
				if err != nil {
					return err
				}
				read.Rows = append(read.Rows, convertClientRow(row))
			}
			if cache.GetRevision() == read.Revision { // Otherwise the revision of the rows is unknown.
				call.Reads = []Read{read}
				call.ReadsAllAccounts = true
			}
			return nil
		})
	}
}
