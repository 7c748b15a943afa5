package main

import (
	"crypto/rand"

	"github.com/spf13/cobra"

	"github.com/mulberry-render-works/rangefs/internal/transport/certificate"
)

type exportDocument struct {
	File     string `json:"file"`
	Password string `json:"password"`
}

func newCertExportCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "export DIR FILE",
		Short: "Convert a certificate for a browser",
		Long: `Write the certificate and the key in DIR to FILE in PKCS #12 format, and print the random password
that encrypts it. To open the dashboard, import FILE of an admin certificate into the browser as a
personal certificate, and DIR/ca.crt as an authority.`,
		Example: "  rangefs cert export ./admin admin.p12",
		Args:    cobra.ExactArgs(2),
		RunE: func(_ *cobra.Command, arguments []string) error {
			bundle, err := certificate.ReadBundle(arguments[0])
			if err != nil {
				return err
			}
			credentials, err := bundle.Parse()
			if err != nil {
				return err
			}
			document := exportDocument{File: arguments[1], Password: rand.Text()}
			if err := credentials.WritePKCS12(document.File, document.Password); err != nil {
				return err
			}
			return options.printResult(document, "Wrote %s. Its password is %s", document.File, document.Password)
		},
	}
}
