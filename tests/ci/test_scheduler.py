"""The scheduler of `.ci/run`, with shell commands as steps."""

import pytest

import scheduler
from steps import STEPS, Step

# Fails if another step runs this command at the same time.
HOLD_LOCK = "mkdir lock && sleep 0.1 && rmdir lock"


@pytest.fixture
def run_scheduler(tmp_path, monkeypatch):
    def run_main(steps, *arguments):
        monkeypatch.chdir(tmp_path)
        monkeypatch.setattr(scheduler, "STEPS", steps)
        monkeypatch.setattr(scheduler, "MAX_WORKER_COUNT", 3)
        monkeypatch.setattr("sys.argv", ["run", *arguments])
        return scheduler.main()

    return run_main


def test_failure_skips_only_dependent_steps(run_scheduler, tmp_path, capsys):
    assert run_scheduler([Step("build", "echo broken; false"),
                          Step("test", "touch tested", ("build",), worker_count=1),
                          Step("timed", "touch timed", is_exclusive=True)]) == 1

    assert not (tmp_path / "tested").exists()
    assert (tmp_path / "timed").exists()
    assert "broken" in capsys.readouterr().out.splitlines()


def test_named_step_runs_with_only_its_dependencies(run_scheduler):
    assert run_scheduler([Step("build", "sleep 0.1; touch built"), Step("lint", "false"),
                          Step("test", "test -f built", ("build",))], "test") == 0


def test_worker_limit_and_exclusive_step_prevent_overlap(run_scheduler):
    assert run_scheduler([Step("first", HOLD_LOCK, worker_count=2),
                          Step("second", HOLD_LOCK, worker_count=2),
                          Step("timed", HOLD_LOCK, is_exclusive=True)]) == 0


def test_real_steps_can_be_scheduled():
    for index, step in enumerate(STEPS):
        assert set(step.dependencies) <= {earlier.name for earlier in STEPS[:index]}
        assert step.worker_count <= scheduler.MAX_WORKER_COUNT
        assert step.is_exclusive == (step.name in ("timed", "known-bug-scripts"))
        assert step.is_exclusive or not any(earlier.is_exclusive for earlier in STEPS[:index])
