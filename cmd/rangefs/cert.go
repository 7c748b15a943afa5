package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/mulberry-render-works/rangefs/internal/transport/certificate"
)

const (
	day = 24 * time.Hour
	// maxValidityDays keeps a validity within the range of time.Duration.
	maxValidityDays = 36500
)

type certificateDocument struct {
	Directory   string    `json:"directory"`
	Role        string    `json:"role,omitempty"`
	Name        string    `json:"name,omitempty"`
	FileSystems []string  `json:"file_systems,omitempty"`
	Expires     time.Time `json:"expires,omitzero"`
}

func newCertCommand(options *globalOptions) *cobra.Command {
	return newParentCommand("cert", "Create a certificate authority and certificates for mutual TLS",
		newCertInitCommand(options), newCertIssueCommand(options), newCertExportCommand(options))
}

// addValidityFlag defines --days, and returns a function that returns its value.
func addValidityFlag(command *cobra.Command, defaultValidity time.Duration) func() time.Duration {
	dayCount := command.Flags().Int("days", int(defaultValidity/day), "validity in days")
	command.PreRunE = func(*cobra.Command, []string) error {
		if *dayCount < 1 || *dayCount > maxValidityDays {
			return newUsageError("--days is %d: expected 1 to %d", *dayCount, maxValidityDays)
		}
		return nil
	}
	return func() time.Duration { return time.Duration(*dayCount) * day }
}

func newCertInitCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:     "init CA_DIR",
		Short:   "Create the certificate authority of a cluster",
		Long:    "Write ca.crt and ca.key to CA_DIR. An existing authority is never overwritten. Only 'cert issue' needs ca.key.",
		Example: "  rangefs cert init ./ca",
		Args:    cobra.ExactArgs(1),
	}
	getValidity := addValidityFlag(command, certificate.DefaultAuthorityValidity)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		authority, err := certificate.NewAuthority(getValidity())
		if err != nil {
			return err
		}
		if err := authority.Write(arguments[0]); err != nil {
			return err
		}
		return options.printResult(certificateDocument{Directory: arguments[0]}, "Created a certificate authority in %s.", arguments[0])
	}
	return command
}

func newCertIssueCommand(options *globalOptions) *cobra.Command {
	var identity certificate.Identity
	var authorityDirectory, roleName string
	command := &cobra.Command{
		Use:   "issue --ca CA_DIR --role ROLE DIR",
		Short: "Issue a certificate for a manager, a server, an administrator or a client",
		Long: `Write ca.crt, node.crt and node.key to DIR, replacing an earlier certificate. Pass DIR as --tls-dir.

A client certificate reaches only the file systems that --fs names, and cannot administer the cluster.`,
		Example: `  rangefs cert issue --ca ./ca --role server --name meta01 --hosts meta01,10.0.0.1 ./meta01
  rangefs cert issue --ca ./ca --role admin ~/.config/rangefs/tls
  rangefs cert issue --ca ./ca --role client --fs show1,show2 ./farm`,
		Args: cobra.ExactArgs(1),
	}
	getValidity := addValidityFlag(command, certificate.DefaultValidity)
	command.RunE = func(_ *cobra.Command, arguments []string) (err error) {
		if identity.Role, err = certificate.ParseRole(roleName); err != nil {
			return usageError{err}
		}
		if isClient := identity.Role == certificate.RoleClient; isClient != (len(identity.FileSystems) != 0) {
			return newUsageError("--fs is required with --role client, and invalid with any other role")
		}
		authority, err := certificate.LoadAuthority(authorityDirectory)
		if err != nil {
			return err
		}
		bundle, err := authority.Issue(identity, getValidity())
		if err != nil {
			return err
		}
		issued, err := bundle.Parse()
		if err != nil {
			return err
		}
		if err := bundle.Write(arguments[0]); err != nil {
			return err
		}
		document := certificateDocument{arguments[0], identity.Role.String(), issued.Identity.Name, identity.FileSystems, issued.KeyPair.Leaf.NotAfter}
		return options.printResult(document, "Issued a certificate with role %s in %s, valid until %s.",
			document.Role, document.Directory, document.Expires.Format(time.DateOnly))
	}
	flags := command.Flags()
	flags.StringVar(&authorityDirectory, "ca", "", "`CA_DIR` from 'cert init' (required)")
	flags.StringVar(&roleName, "role", "", "`ROLE`: manager, server, admin or client (required)")
	flags.StringVar(&identity.Name, "name", "", "`NAME` of the holder (default: the role)")
	flags.StringSliceVar(&identity.FileSystems, "fs", nil, "comma-separated file system `NAMES` of a client, or '*' for all")
	flags.StringSliceVar(&identity.Hosts, "hosts", nil, "comma-separated DNS `NAMES` and IP addresses of a daemon, for browsers and Prometheus")
	_ = command.MarkFlagRequired("ca")
	_ = command.MarkFlagRequired("role")
	return command
}
