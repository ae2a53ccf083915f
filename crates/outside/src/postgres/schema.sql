-- What Waypoint keeps in a database. `place/src/leader/outside/slots.rs` explains it.
--
-- The driver uses only the functions, which have their owner's rights. So the bound role needs none on the table.
do $install$ begin
    if to_regclass('waypoint.slots') is not null then
        return;
    end if;
    perform pg_advisory_xact_lock(hashtext('waypoint.slots'));
    if exists (select from pg_tables where schemaname = 'waypoint' and tablename = 'slots') then
        return;
    end if;
    -- `if not exists` would need the right to create a schema even if the administrator has made this one.
    if not exists (select from pg_namespace where nspname = 'waypoint') then
        create schema waypoint;
    end if;

    -- With room in its page, a row's update adds nothing to the index, where serializable transactions would conflict.
    create table waypoint.slots (
        resource bytea,
        slot integer,
        epoch bigint not null,
        count bigint not null default 0,
        receipt bytea not null default '',
        primary key (resource, slot)
    ) with (fillfactor = 10);

    -- Returns whether the transaction needed its slot. A scan would conflict with the users of all other slots.
    create or replace function waypoint.use_slot(bytea, integer, bigint, bigint, bytea, has_effect boolean)
    returns boolean language plpgsql security definer
    set search_path = pg_catalog, pg_temp set enable_seqscan = off as $$ begin
        if not has_effect and pg_current_xact_id_if_assigned() is null then
            return false;
        end if;
        if current_setting('synchronous_commit') = 'off' then
            set local synchronous_commit = on;
        end if;
        update waypoint.slots set count = count + 1, receipt = $5
        where resource = $1 and slot = $2 and epoch = $3 and count = $4;
        if not found then
            raise 'the slot has been fenced, or the database was restored' using errcode = 'WP001';
        end if;
        return true;
    end $$;

    -- Raises the epoch of these slots. A receipt is returned only if the slot's count is not the expected one.
    create or replace function waypoint.fence(bytea, numbers integer[], bigint, counts bigint[])
    returns table (slot integer, epoch bigint, count bigint, receipt bytea) language sql security definer
    set search_path = pg_catalog, pg_temp as $$
        insert into waypoint.slots as kept (resource, slot, epoch) select $1, unnest($2), $3
        on conflict (resource, slot) do update set epoch = greatest(kept.epoch, $3)
        returning slot, epoch, count, case count when $4[array_position($2, slot)] then '' else receipt end
    $$;

    create or replace function waypoint.commits(bytea) returns bigint language plpgsql stable security definer
    set search_path = pg_catalog, pg_temp set enable_seqscan = off set enable_bitmapscan = off as $$ begin
        return (select coalesce(sum(count), 0) from waypoint.slots where resource = $1);
    end $$;
    grant execute on all functions in schema waypoint to public;

    -- Privileges do not stop an owner or a superuser, so this refuses a write that an agent's statement makes by way of
    -- a function or a trigger. No such statement can name the schema, or change the name that its session began with.
    -- Behind a pooler, only the transaction's own name shows.
    create or replace function waypoint.refuse_agents() returns trigger language plpgsql
    set search_path = pg_catalog, pg_temp as $$ begin
        if (select reset_val = 'waypoint' or setting like 'waypoint %' from pg_settings where name = 'application_name') then
            raise insufficient_privilege using message = 'permission denied for schema waypoint';
        end if;
        return null;
    end $$;
    create trigger refuse_agents before insert or update or delete or truncate on waypoint.slots
    when (not starts_with(current_query(), 'select waypoint.'))
    execute function waypoint.refuse_agents();
    alter table waypoint.slots enable always trigger refuse_agents;
end $install$
