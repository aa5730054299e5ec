// Usage: go-writer HOST PORT NAME. Writes with the driver's default settings; see DriverWriter.java.
package main

import (
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gocql/gocql"
)

const (
	workerCount = 4
	interval    = 10 * time.Millisecond
	insert      = "INSERT INTO writes (writer, number) VALUES (?, ?)"
)

func writeRow(session *gocql.Session, writer string, number int) error {
	if number%2 == 1 {
		applied, err := session.Query(insert+" IF NOT EXISTS", writer, number).MapScanCAS(map[string]interface{}{})
		if err == nil && !applied {
			return errors.New("the conditional write was not applied")
		}
		return err
	}
	if err := session.Query(insert, writer, number).Exec(); err != nil || number%8 != 0 {
		return err
	}
	return session.Query("SELECT number FROM writes WHERE writer = ? AND number = ?", writer, number).Scan(new(int))
}

func main() {
	cluster := gocql.NewCluster(os.Args[1])
	cluster.Port, _ = strconv.Atoi(os.Args[2])
	cluster.Keyspace = "drivers"
	session, err := cluster.CreateSession()
	if err != nil {
		log.Fatal(err)
	}
	defer session.Close()
	keyspace, err := session.KeyspaceMetadata("drivers")
	if err != nil || keyspace.Tables["writes"].ClusteringColumns[0].Name != "number" {
		fmt.Println("failed to read the schema", err)
	}
	var stopping atomic.Bool
	var workers sync.WaitGroup
	for index := 0; index < workerCount; index++ {
		workers.Add(1)
		go func(writer string) {
			defer workers.Done()
			for number := 0; !stopping.Load(); number++ {
				if err := writeRow(session, writer, number); err != nil {
					fmt.Println("failed", writer, number, err)
				} else {
					fmt.Println("written", writer, number)
				}
				time.Sleep(interval)
			}
		}(fmt.Sprintf("%s-%d", os.Args[3], index))
	}
	io.Copy(io.Discard, os.Stdin)
	stopping.Store(true)
	workers.Wait()
}
