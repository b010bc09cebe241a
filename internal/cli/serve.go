package cli

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"example.com/cascade/internal/base/asynclog"
	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/base/release"
	"example.com/cascade/internal/devtools/emulation"
	"example.com/cascade/internal/model/config"
)

const defaultConfigPath = "/etc/cascade/" + config.FileName

// serveContext is what a node or controller needs before it starts.
type serveContext struct {
	cluster *config.Cluster
	// configPath is the file of cluster.
	configPath string
	id         string
	network    *network.Network
	logger     *slog.Logger
	// emulation is nil outside a dev cluster.
	emulation *emulation.Environment
}

// serveFlags are the flags of `cascade node` and `cascade controller`.
type serveFlags struct {
	configPath         string
	id                 string
	logLevel           slog.Level
	logFormat          string
	emulationDirectory string
}

// addServeFlags makes command load the cluster file, then call serve.
func addServeFlags(command *cobra.Command, serve func(context.Context, serveContext) error) *cobra.Command {
	var f serveFlags
	flags := command.Flags()
	flags.StringVar(&f.configPath, "config", defaultConfigPath, "`path` of the cluster file")
	flags.StringVar(&f.id, "id", "", "this process's `id` in the cluster file")
	flags.TextVar(&f.logLevel, "log-level", slog.LevelInfo, "`level`: debug, info, warn or error")
	flags.StringVar(&f.logFormat, "log-format", "text", "`format` of the log on standard error: text or json")
	flags.StringVar(&f.emulationDirectory, "emulation-dir", "", "set by cascade dev: emulate the links and disk described in `directory`")
	_ = flags.MarkHidden("emulation-dir")
	_ = command.MarkFlagRequired("id")
	command.Args = cobra.NoArgs
	command.RunE = func(command *cobra.Command, _ []string) error {
		if f.logFormat != "text" && f.logFormat != "json" {
			return fmt.Errorf("--log-format=%q: expected text or json", f.logFormat)
		}
		signal.Ignore(syscall.SIGPIPE) // The process outlives the reader of its log.
		logger, stopLogging := asynclog.New(command.ErrOrStderr(), f.newLogHandler)
		defer stopLogging()
		prepared, err := f.prepare(logger)
		if err != nil {
			return err
		}
		prepared.logger.Info("starting", "kind", command.Name(), "version", release.GetVersion(), "cluster_id", prepared.cluster.ID)
		return serve(command.Context(), prepared)
	}
	return command
}

func (f *serveFlags) newLogHandler(output io.Writer) slog.Handler {
	options := &slog.HandlerOptions{Level: f.logLevel}
	if f.logFormat == "json" {
		return slog.NewJSONHandler(output, options)
	}
	return slog.NewTextHandler(output, options)
}

func (f *serveFlags) prepare(logger *slog.Logger) (prepared serveContext, err error) {
	prepared.configPath, prepared.id, prepared.logger = f.configPath, f.id, logger.With("id", f.id)
	if prepared.cluster, err = config.Load(f.configPath); err != nil {
		return prepared, err
	}
	process, err := prepared.cluster.FindProcess(f.id)
	if err == nil {
		err = prepared.cluster.CheckExposure(f.id)
	}
	if err != nil {
		return prepared, fmt.Errorf("%s: %w", f.configPath, err)
	}
	if err := prepared.cluster.CheckPlacement(); err != nil {
		prepared.logger.Warn("the cluster file has an unsafe placement", "error", err)
	}
	options := network.Options{TLSDirectory: prepared.cluster.Security.TLSDirectory, Identity: f.id, ClusterID: prepared.cluster.ID, Logger: prepared.logger}
	if f.emulationDirectory != "" {
		if prepared.emulation, err = emulation.Open(f.emulationDirectory); err != nil {
			return prepared, err
		}
		options.Dial = prepared.emulation.NewDialer(prepared.cluster, process)
		options.DialUDP = prepared.emulation.NewUDPDialer(prepared.cluster, process)
	}
	prepared.network, err = network.New(options)
	return prepared, err
}
