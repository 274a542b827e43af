// Four goroutines each keep a table of records, and read and replace them unevenly. Usage: records COUNT PASSES
package main

import (
	"fmt"
	"hash/crc64"
	"math"
	"math/rand"
	"os"
	"strconv"
)

func keep(seed int64, count, passes int, sums chan<- uint64) {
	random, polynomial := rand.New(rand.NewSource(seed)), crc64.MakeTable(crc64.ISO)
	record := func() (text []byte) {
		for words := 50 + random.Intn(100); words > 0; words-- {
			text = strconv.AppendInt(append(text, " field="...), random.Int63n(1e6), 10)
		}
		return text
	}
	table, sum := map[int][]byte{}, uint64(0)
	for key := 0; key < count; key++ {
		table[key] = record()
	}
	for turn := 0; turn < passes*count; turn++ {
		key := int(float64(count) * math.Pow(random.Float64(), 16))
		sum = crc64.Update(sum, polynomial, table[key])
		if turn%4 == 0 {
			table[key] = record()
		}
	}
	for key := 0; key < count; key++ {
		sum = crc64.Update(sum, polynomial, table[key])
	}
	sums <- sum
}

func main() {
	count, err := strconv.Atoi(os.Args[1])
	if err != nil {
		panic(err)
	}
	passes, err := strconv.Atoi(os.Args[2])
	if err != nil {
		panic(err)
	}
	sums := make(chan uint64)
	for seed := int64(0); seed < 4; seed++ {
		go keep(seed, count/4, passes, sums)
	}
	fmt.Println(<-sums + <-sums + <-sums + <-sums)
}
