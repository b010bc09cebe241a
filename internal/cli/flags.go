package cli

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"example.com/cascade/client"
	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/model/config"
)

const (
	controllerVariable = "CASCADE_CONTROLLER"
	operatorVariable   = "CASCADE_OPERATOR"
	passwordVariable   = "CASCADE_PASSWORD"
	authorityVariable  = "CASCADE_CA_FILE"
)

// adminFlags are the flags of every command that calls the admin API.
type adminFlags struct {
	// directory holds a cluster file, or is empty if controllers were given.
	directory     string
	controllers   []string
	operator      string
	passwordFile  string
	authorityFile string
	isJSON        bool
	// region, unless empty, limits the controllers of the cluster file to the group that takes over for it.
	region string
}

// addAdminFlags registers the flags on command and its subcommands.
func addAdminFlags(command *cobra.Command) *adminFlags {
	f, flags := &adminFlags{}, command.PersistentFlags()
	flags.StringVar(&f.directory, "dir", "", "`directory` of a dev cluster, or one that cascade init prepared")
	flags.StringSliceVar(&f.controllers, "controller", nil, "admin `addresses` of the controllers (default $"+controllerVariable+")")
	flags.StringVar(&f.operator, "operator", "", "operator account `name` (default $"+operatorVariable+", or admin)")
	flags.StringVar(&f.passwordFile, "password-file", "", "`file` with the operator's password (default: the value of $"+passwordVariable+")")
	flags.StringVar(&f.authorityFile, "ca-file", "", "`file` with the cluster's ca.crt; turns on TLS (default $"+authorityVariable+")")
	flags.BoolVar(&f.isJSON, "json", false, "print the result as JSON")
	command.MarkFlagsMutuallyExclusive("dir", "controller")
	return f
}

// loadCluster reads the cluster file in --dir.
func (f *adminFlags) loadCluster() (*config.Cluster, error) {
	if f.directory == "" {
		return nil, errors.New("this command needs the cluster file; pass --dir")
	}
	return config.Load(filepath.Join(f.directory, config.FileName))
}

// resolveControllers returns the base URL of every known controller, and an HTTP
// client that trusts the cluster's authority and sends the operator's credentials.
func (f *adminFlags) resolveControllers() (urls []string, client *http.Client, err error) {
	addresses, authorityFile := f.controllers, cmp.Or(f.authorityFile, os.Getenv(authorityVariable))
	var clusterID string
	switch {
	case f.directory != "":
		cluster, err := f.loadCluster()
		if err != nil {
			return nil, nil, err
		}
		controllers := cluster.ListAllControllers()
		if f.region != "" {
			controllers = cluster.SelectControllerGroup(f.region).Controllers
		}
		for _, controller := range controllers {
			addresses = append(addresses, controller.Admin.Address)
		}
		clusterID, authorityFile = cluster.ID, f.authorityFile
		if authorityFile == "" && cluster.Security.TLSDirectory != "" {
			authorityFile = network.NewFiles(cluster.Security.TLSDirectory, "").Authority
		}
	case len(addresses) == 0 && os.Getenv(controllerVariable) != "":
		addresses = strings.Split(os.Getenv(controllerVariable), ",")
	case len(addresses) == 0:
		return nil, nil, errors.New("no cluster given; pass --dir DIRECTORY or --controller HOST:PORT")
	}

	scheme, httpTransport := "http://", &http.Transport{}
	if authorityFile != "" {
		authorities, err := network.LoadAuthorities(authorityFile)
		if err != nil {
			return nil, nil, err
		}
		scheme, httpTransport.TLSClientConfig = "https://", &tls.Config{MinVersion: tls.VersionTLS12, RootCAs: authorities}
	}
	for _, address := range addresses {
		if strings.Contains(address, "://") {
			urls = append(urls, strings.TrimSuffix(address, "/"))
		} else if _, _, err := net.SplitHostPort(address); err != nil {
			return nil, nil, fmt.Errorf("--controller=%q: expected HOST:PORT or a URL", address)
		} else {
			urls = append(urls, scheme+address)
		}
	}
	operator := cmp.Or(f.operator, os.Getenv(operatorVariable), config.DefaultOperator)
	password, err := f.readPassword(operator)
	if err != nil {
		return nil, nil, err
	}
	return urls, &http.Client{Transport: network.WithBasicAuth(network.WithClusterID(httpTransport, clusterID), operator, password)}, nil
}

// readPassword tries --password-file, the environment, then the file that
// `cascade init` wrote in --dir. It returns "" if there is no password.
func (f *adminFlags) readPassword(operator string) (string, error) {
	if f.passwordFile != "" {
		return config.ReadPassword(f.passwordFile)
	}
	if password := os.Getenv(passwordVariable); password != "" || f.directory == "" {
		return password, nil
	}
	password, err := config.ReadPassword(config.GetPasswordPath(f.directory, operator))
	if errors.Is(err, os.ErrNotExist) {
		return "", nil
	}
	return password, err
}

// resolveClientCredentials sets the TLS configuration and password of the client
// account options.Username. An empty passwordFile means the one in --dir, if any.
func (f *adminFlags) resolveClientCredentials(options *client.Options, passwordFile string) error {
	authorityFile := cmp.Or(f.authorityFile, os.Getenv(authorityVariable))
	if f.directory != "" {
		cluster, err := f.loadCluster()
		if err != nil {
			return err
		}
		if authorityFile = f.authorityFile; cluster.Security.TLSDirectory != "" {
			authorityFile = cmp.Or(authorityFile, network.NewFiles(cluster.Security.TLSDirectory, "").Authority)
		}
		if len(cluster.Security.Users) > 0 {
			passwordFile = cmp.Or(passwordFile, config.GetPasswordPath(f.directory, options.Username))
		}
	}
	return loadClientCredentials(options, authorityFile, passwordFile)
}
