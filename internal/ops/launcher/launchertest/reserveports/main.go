// Command reserveports prints the first of 32 free ports, and reserves them until its standard input ends.
package main

import (
	"fmt"
	"io"
	"log"
	"os"

	"github.com/parvane/kvbridge/internal/ops/launcher"
)

func main() {
	basePort, reservation, err := launcher.ReservePorts(32)
	if err != nil {
		log.Fatal(err)
	}
	defer reservation.Close()
	fmt.Println(basePort)
	_, _ = io.Copy(io.Discard, os.Stdin) // Any end of the input ends the reservation.
}
