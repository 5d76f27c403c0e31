package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/parvane/kvbridge/internal/base/transport"
	"github.com/parvane/kvbridge/internal/ops/admin"
	"github.com/parvane/kvbridge/internal/ops/launcher"
	"github.com/parvane/kvbridge/internal/ops/txnclient"
)

const keySyntaxHelp = `

KEY is text in which \xNN is a byte and \\ a backslash, as these commands print
keys. Quote it from the shell. With --hex it is hexadecimal.`

// adminOptions holds the flags that the operator's commands share.
type adminOptions struct {
	pdAddresses      []string
	clusterDirectory string
	security         transport.Security
	isJSON, isHex    bool
}

// adminAction runs one of the operator's commands on a connected client.
type adminAction func(ctx context.Context, client *admin.Client, args []string) error

// register completes command with the connection flags and adds it to the root.
func (o *adminOptions) register(command *cobra.Command, run adminAction) {
	flags := command.Flags()
	flags.StringSliceVar(&o.pdAddresses, "pd", []string{"127.0.0.1:2379"}, "HOST:PORT of the placement members")
	flags.StringVar(&o.clusterDirectory, "cluster-dir", "", "data directory of a running 'kvbridge cluster'; overrides --pd")
	o.security.AddClientFlags(flags)
	command.RunE = func(command *cobra.Command, args []string) error {
		client, err := o.connect(command.Context())
		if err != nil {
			return err
		}
		defer client.Close()
		return run(command.Context(), client, args)
	}
	rootCommand.AddCommand(command)
}

func (o *adminOptions) addJSONFlag(command *cobra.Command) {
	command.Flags().BoolVar(&o.isJSON, "json", false, "print JSON instead of a table")
}

func (o *adminOptions) addHexFlag(command *cobra.Command) {
	command.Flags().BoolVar(&o.isHex, "hex", false, "KEY is hexadecimal")
}

func (o *adminOptions) connect(ctx context.Context) (*admin.Client, error) {
	if o.clusterDirectory != "" {
		info, err := launcher.ReadInfo(o.clusterDirectory)
		if err != nil {
			return nil, fmt.Errorf("--cluster-dir: %w", err)
		}
		o.pdAddresses = info.PDAddresses
	}
	addresses, err := parseAddresses("pd", trimSchemes(o.pdAddresses))
	if err != nil {
		return nil, err
	}
	txnclient.Configure(o.security, getClientLogLevel(ctx))
	return admin.Connect(ctx, addresses, o.security)
}

// trimSchemes accepts placement addresses in the URL form that PD's own tools take.
func trimSchemes(addresses []string) (trimmed []string) {
	for _, address := range addresses {
		trimmed = append(trimmed, strings.TrimPrefix(strings.TrimPrefix(address, "http://"), "https://"))
	}
	return trimmed
}

func (o *adminOptions) printResult(result fmt.Stringer) error {
	if o.isJSON {
		return printJSON(result)
	}
	_, err := fmt.Print(result)
	return err
}

func printJSON(value any) error {
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}
