package agent

import "context"

// FetchRouteFromManagers is RefreshRoute for a caller that needs every partition that exists at the time of the call.
func (f *FileSystem) FetchRouteFromManagers(ctx context.Context) error {
	delta, err := f.agent.client.GetRoute(ctx, f.id, f.GetRoute().Version())
	if err == nil {
		f.applyDelta(delta)
	}
	return err
}
