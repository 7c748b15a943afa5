package grant

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// model is a partition whose assignments and reports arrive late.
type model struct {
	Share
	count, appliedLimit, attemptCount uint64
}

func (m *model) create(count uint64) {
	m.attemptCount += count
	m.count += min(count, subtract(m.appliedLimit, m.count))
}

func (m *model) report() {
	m.Usage, m.Demand, m.attemptCount, m.IsApplied = m.count, m.attemptCount, 0, m.appliedLimit == m.Limit
}

func planModels(quota uint64, models []*model) (changeCount int) {
	var shares []*Share
	var limits []uint64
	for _, m := range models {
		shares, limits = append(shares, &m.Share), append(limits, m.Limit)
	}
	Plan(quota, shares)
	for index, m := range models {
		if m.Limit != limits[index] {
			m.IsApplied = false
			changeCount++
		}
	}
	return changeCount
}

func newModels(count int) (models []*model) {
	for range count {
		models = append(models, &model{Share: Share{IsReachable: true}})
	}
	return models
}

func countInodes(models []*model) (count uint64) {
	for _, m := range models {
		count += m.count
	}
	return count
}

func TestPartitionsReachButNeverExceedTheQuota(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		quota, models := 1+random.Uint64N(1<<random.IntN(16)), newModels(1+random.IntN(12))
		for range 1000 {
			switch m := models[random.IntN(len(models))]; random.IntN(8) {
			case 0, 1:
				m.create(random.Uint64N(quota/8 + 2))
			case 2:
				m.count -= random.Uint64N(m.count + 1)
			case 3:
				m.appliedLimit = m.Limit
			case 4:
				if m.appliedLimit == m.Limit { // Only a version tells two assignments with one limit apart.
					m.report()
				}
			case 5:
				m.IsReachable = random.IntN(4) != 0
			default:
				planModels(quota, models)
			}
			require.LessOrEqual(t, countInodes(models), quota, "seed %d", seed)
		}
		for range 60 {
			models[0].create(quota)
			for _, m := range models {
				m.IsReachable, m.appliedLimit = true, m.Limit
				m.report()
			}
			planModels(quota, models)
		}
		require.Equal(t, quota, countInodes(models), "seed %d", seed)
	}
}

func TestGrantsStayFarFromTheQuota(t *testing.T) {
	const quota = 1 << 40
	models := newModels(100)
	require.Equal(t, len(models), planModels(quota, models))
	for round := range 1000 {
		for _, m := range models {
			m.appliedLimit = m.Limit
			m.report()
		}
		require.Zero(t, planModels(quota, models))
		models[round%len(models)].create(10_000)
	}
}
