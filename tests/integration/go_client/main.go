// Sends its arguments as one command through sendCommand of docs/clients.md, and prints the reply.
package main

import (
	"fmt"
	"log"
	"os"
)

func main() {
	var arguments []any
	for _, argument := range os.Args[1:] {
		arguments = append(arguments, argument)
	}
	reply, err := sendCommand(arguments...)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(reply)
}
